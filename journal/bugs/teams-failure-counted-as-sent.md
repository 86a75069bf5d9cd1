# A failure of Teams counted as sent

**Found by.** An independent test, run by a model.

**How it showed.** A connector answered 200 with a 503 in the body, and the message was dropped.

**Cause.** Only a 429 was looked for.

**Fix.** Any failure in the body counts.

**Cost.** None.

**Test.** `a_wrong_key_and_a_failure_inside_a_200_are_tried_again`.

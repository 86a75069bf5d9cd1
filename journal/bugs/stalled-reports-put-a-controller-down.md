# Three stalled reports made a healthy controller read down

**Found by** an independent test, run by a model. It read down for 15 s while three other reports stood half sent.

**Cause.** A report took one of three turns before its body was read, to bound memory.

**Fix.** The turns are gone. A report's stated length counts in the API's memory, like an answer.

**Test.** `a_report_does_not_wait_for_those_that_have_stalled`.

# A release that was sent again without its length freed nothing

**Found by** an independent test, run by a model.

**How it showed** `release --for 15m` missed a zone, and was sent again with only `--key`. It stood there, and the route stayed.

**Cause** The zone dated the first try as its end less this try's length. A hub with no copy of the first try also took the length from the second.

**Fix** The hub sends the first try's length, which the `resend_key` now holds.

**What did not work** Nothing else was tried.

**Cost** A longer key.

**Test** `a_release_that_is_sent_again_keeps_the_length_and_the_attacks_of_its_first_try`.

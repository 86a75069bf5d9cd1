# One receiver's Retry-After held up the next

**Found by** reading the code, in an independent test of the clients, run by a model.

**How it showed** In the plan's tests only. After a reload to another receiver, nothing was sent for up to five minutes.

**Cause** The pause belonged to the output's name.

**Fix** It ends when the receiver changes.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_pause_that_one_receiver_asked_for_does_not_hold_up_the_next`.

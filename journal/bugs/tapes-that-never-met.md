# A flood was lost if its senders returned seconds apart

**Found by** an independent test, run by a model.

**How it showed** Four lone vantages had taped a flood of 7 s. They reached the servers 3 s apart, and it was never recorded.

**Cause** The judge played each tape alone, and then released it. One router confirms nothing.

**Fix** A judge plays all that it holds whenever another tape has come. It releases them once every router's sender has said that it has no more. See [the decision](../releasing-tapes.md).

**What did not work** A kept tape at first gave way to the next only on a new word from the judge. With one sender dead, the next flood then waited twice.

**Cost** While a sender is away, a taped flood is recorded 10 s late, and tapes stay for up to a day.

**Test** `tapes_meet_however_far_apart_their_senders_return` and `tapes_meet_though_their_judge_restarts_between_them`.

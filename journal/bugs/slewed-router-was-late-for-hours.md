# A router whose clock was slewed back stayed late for hours

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** 0.6.0 took 15 minutes.

**Cause.** [A fix](level-queue-read-clear.md) stopped forgiving a level lag, since a path that has grown longer has one too.

**Fix.** Such a path holds samples that were missing while it grew. A lag that has stood level for 15 minutes with no loss is forgiven if under half of those were missing. In 60 runs of each, at 100 and 500 samples a second, 59 slews were forgiven, and 1 queue. 0.6.0's rule forgives them all.

**What did not work.** [The count alone](slewed-uptime-was-a-queue.md) had been fooled within seconds by a rise in traffic.

**Cost.** A queue that grows slowly while traffic is up, and then neither varies nor overflows for 15 minutes, supports clear again.

**Test.** The two tests of a quarter of an hour in `crates/flow/tests/all/` are back as 0.6.0 had them. The delay that never varies is still seen after half an hour.

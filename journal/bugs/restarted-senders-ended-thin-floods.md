# Restarting a cell's senders together ended thin floods

**Found by.** An independent test, run by a model.

**How it showed.** Eight lone vantages restarted at once. Attacks ended, and began again 2 to 7.5 s later.

**Cause.** A sender tells of its progress at once, but forwards a key only when that has risen again. The judges took the time between for calm.

**Fix.** For its first window of 9.6 s, a sender marks its progress as one with unread records. A judge already lets such a witness vouch for an end only once it has shown the flood again.

**Still open.** In the rerun on real processes, on overloaded cores, one flood of three still had a hole of 2.7 s, which began 9.6 s after the restart. Seven seeds of the rig do not show it, and it is not traced.

**Cost.** A flood that stops just as its senders restart ends up to 10 s later, with the right date.

**Test.** `lab/rig/tests/rig/hearing.rs`: `senders_that_restart_together_end_no_thin_flood`.

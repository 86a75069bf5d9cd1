# Exports that stalled and then only kept up raised an alarm when they caught up

**Found by** the project's own evaluation.

**How it showed.** With no crowd and no clock to show the delay, 2 runs of 169 raised an attack with no victim.

**Cause.** A link is owed the time in which it fell short, but traffic at the usual rate paid that off. A sender that only keeps up still has its backlog.

**Fix.** For 2.5 s after a stall, only traffic above the usual rate pays. False alarms in 169 runs went from 2, 10 and 32 to 0, 7 and 19, for no crowd and crowds of 2 and 2.5 times.

**What did not work.** Holding any debt, however small, for 3 s gained one more run in each crowd. But chance then ran up debts, and two more sampled floods of 3 times were late.

**Cost.** A flood of the usual mix that begins within 2.5 s of a stall is flagged later. `evaluate --quick targets` misses the same 15 trials, and two sampled ramps were up to 0.4 s slower.

**Test.** `exports_that_stall_and_only_keep_up_for_a_while_raise_no_alarm` in `lab/evaluate/src/studies/stalls.rs`.

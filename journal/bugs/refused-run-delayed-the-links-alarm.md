# A refused run held an alarm on whole links back for a second

**Found by** the simulator, with seed 81000888 and `--real`.

**How it showed.** A flood that began as a router was added took 1,115 ms to flag.

**Cause.** Its victims' runs were refused, since they rested on that router. The links' run still waited for those victims to explain it.

**Fix.** It does not wait for a victim whose runs are all refused.

**What did not work.** Nothing else was tried.

**Cost.** Such a flood first has an attack with no victim.

**Test.** `a_refused_run_does_not_hold_back_an_alarm_on_whole_links` in `crates/runs/tests/runs/rules.rs`.

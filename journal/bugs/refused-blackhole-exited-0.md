# A refused blackhole exited 0 after a diversion of the same prefix

**Found by** an independent test of the clients, run by a model.

**How it showed.** With an output that cannot blackhole, `divert P` and then `divert P --blackhole` under one name both exited 0.

**Cause.** The command picked its order's rows by prefix and giver, so the earlier diversion passed for obedience.

**Fix.** It also goes by the action.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `an_earlier_diversion_is_no_obedience_to_a_blackhole`, in `crates/client/src/cli/orders.rs`.

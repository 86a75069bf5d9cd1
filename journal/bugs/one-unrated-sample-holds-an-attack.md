# A few unrated samples held an attack open

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** One quiet port of each router stated a rate of 0. If the collector restarted in the last 18 s of a flood, its attack stayed open for minutes. The fix for attacks that ended on a missing template had brought it in.

**Cause.** Any unrated record made a router count as silent, if that fault was newer than the flood's last sight. After a restart every fault is new.

**Fix.** Unrated records count only where there are enough to make the router abstain. And no fault counts for over ten minutes: the tester saw the attack still open after eleven, since the judges' limit is for routers that they do not hear.

**What did not work.** Taking a fault that is there from the start as old would also cover a template that never comes. But a template that is lost in the first seconds would then end the attack, so that was left.

**Cost.** A template that never comes can still hold such an attack, for the ten minutes of a silence.

**Test.** `unrated_records_impair_only_a_router_that_they_make_abstain`, in `crates/flow/src/quality.rs`, and `a_fault_that_stands_holds_no_attack_for_over_ten_minutes`.

# Maintenance anywhere kept every bold rule on trial

**Found by** an independent tester, in the change that put [rules on trial](../rules-on-trial.md). 0.8.0 did not have it.

**How it showed.** Two of a cell's six routers were in maintenance and exported nothing. Their region read clear, but a UDP flood in another region got no rule at all.

**Cause.** A cell counted as unheard if over f routers of its whole roster were.

**Fix.** The server counts routers in maintenance as heard, as its judges leave them out.

**Test.** `routers_in_maintenance_keep_no_cell_unheard_and_excuse_no_others` in `crates/evidence/tests/evidence/traffic.rs`.

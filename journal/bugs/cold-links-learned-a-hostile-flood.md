# Links with no baseline learned a flood that was most of their packets

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** A cell whose links were 70% SYNs from the start read clear, and missed that flood later.

**Cause.** With no alarm open, the first lesson was taken whole.

**Fix.** A link that is mostly of hostile classes first leaves them out, and so is a witness. It learns them two lessons later unless the judges have raised an alarm.

**What did not work.** Never learning them would leave a link that always is so a witness for good.

**Cost.** A cell with f + e + 1 such links raises an alarm at its first start, until `relearn --force`.

**Test.** `a_hostile_class_that_fills_a_cells_links_from_the_start_is_an_attack_and_one_links_is_normal` and `they_do_not_learn_a_flood_that_the_ledger_has`, in `lab/rig/tests/rig/links.rs`. The older test in `crates/score/tests/link.rs` now gives the judges' answer.

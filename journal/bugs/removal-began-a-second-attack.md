# Exempting a prefix in mid-flood began a second attack

**Found by.** An independent test, run by a model.

**How it showed.** The attack ended 1.4 s before the exemption, and a later verdict began another from that date.

**Cause.** The fold ends an unlisted attack at once, at its last sure sight. The owner follows the flood until it hears of the change, and its last version reached beyond that date.

**Fix.** An unlisted run adds nothing after the attack that it was a part of.

**Cost.** The end can be dated up to about 2 s before the change.

**Test.** `crates/runs/tests/runs/rules.rs`: `an_owner_that_hears_of_a_removal_late_adds_no_second_attack`.

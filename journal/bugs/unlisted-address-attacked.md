# An address that had left the prefix list kept its attack

**Found by** an independent test of detection, run by a model.

**How it showed.** A prefix was taken off the list in a flood. The attack stayed open, and the next flood began another.

**Cause.** An open victim with no listed prefix was followed under the default limits.

**Fix.** With a list, senders and judges treat such a victim as exempt.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `an_address_that_leaves_the_list_loses_its_attack_and_gets_no_other`, in `lab/replay/tests/traps/revisions.rs`.

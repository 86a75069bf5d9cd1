# After the upgrade from 0.3.0, one disk alone held the history

**Found by** an independent test of the runbooks, run by a model, with a million verdicts on links of 100 Mbit/s.

**How it showed.** All three members were ready after the upgrade. The one that had converted the ledger lost its disk a second later, and the history was gone, though two whole old ledgers and a backup were at hand.

**Cause.** The others joined as empty disks, and never read their old files again. An old backup was only compared with a ledger, and could add nothing to it.

**Fix.** A conversion puts verdicts in slots in the order of their times, so every copy of the old history gives the same first slots. Once the founder has converted, each other member converts its own, fetches the few slots that differ, and founds
its disk alike, before its node starts. A first start needs every member, so the ledger begins with the history on all of them. `ledger restore` makes the same slots of an old backup, and adds them as far as the disk's hashes vouch for them.

**What did not work.** Nothing else was tried. Keeping the order of 0.4.0, region by region, was dropped on paper: one verdict that a copy lacks in the first region changes every later slot.

**Cost.** The upgrade takes two conversions in a row, where it took one. A history of several regions that 0.4.0 converted has the other order, so a mend [tries both](old-backup-other-order.md).

**Test.** `every_member_holds_the_whole_history_before_it_joins_the_upgraded_ledger` in `tests/runbooks/upgrade.rs`, and `a_backup_from_before_the_upgrade_supplies_the_slots_that_were_made_of_its_verdicts` in `crates/store/tests/store/backups.rs`.

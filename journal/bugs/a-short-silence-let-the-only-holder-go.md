# A short silence let the only holder of traffic and profiles go

**Found by** an independent tester, who crashed the old members for 6 s while new ones were copying from them.

**How it showed.** The old members were removed at once, `apply` exited 0, and `disk_slots_missing` read 0. Whatever had not been copied
was erased with the old disks.

**Cause.** New members vote before they have copied, so three of them beside one old member are a majority. A pass was owed only with
members that were heard. The new members passed with each other, and took that for the whole copy.

**Fix.** Passes count only if they include most of the members from before the change, or every voter that has not been silent for a
minute. See [the decision](../copying-beside-the-ledger.md#what-a-pass-is).

**Tests.** `members_change_in_the_end_and_one_that_has_copied_lacks_nothing` now takes all old members down for a while, at ten moments
of each change. It fails without the fix. `holders_that_die_during_the_copy_hold_up_the_change_for_a_minute` is the opposite case.

**What is left,** by reading. Who the holders were is not stored, so each of these also needs a silence of the true holders:

- A second revision drops new members that have not copied yet. Other new members take those leavers for holders.
- A cluster only grows, and a new member restarts before it has copied. It takes all members for holders, so its `disk_slots_missing` may
  read 0 too early. No member leaves in that case.

# New members and new disks lost customers' traffic, profiles and unconfirmed floods

**Found by** an independent tester, who followed the runbooks. No fault was needed.

**How it showed.** After the votes had moved to three new servers, no server had any customer's traffic, or any attack's profile. Replacing
three disks in turn, with the waits that the runbook names, lost the unconfirmed floods too.

**Cause.** Three loops copied these stores. Two ran only on a present member and asked only present members, so nothing crossed from the
old set to the new. All three paused for 2 s after each answer. Neither `apply` nor `disk_slots_missing` knew of any of them.

**Fix.** One loop copies all three from every server in reach, and the ledger waits for it. See [the decision](../copying-beside-the-ledger.md).

**Tests.** `members_change_in_the_end_and_one_that_has_copied_lacks_nothing` plays changes between one, three and five members, with and
without a dead one. `tests/runbooks/stores.rs` compares the files on real servers at the moment of each signal.

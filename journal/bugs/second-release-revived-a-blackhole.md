# A release with an older preview brought a blackhole back

**Found by** an independent test, run by a model.

**How it showed** One operator released a host. Another released its /24 with the `up_to` of an earlier preview, and the host was blackholed at once.

**Cause** The second release ended the first, and was not about that attack.

**Fix** A release ends none that has a later `up_to`.

**What did not work** On paper: raising the second `up_to`. That would release attacks that its giver was not shown.

**Cost** Such a release does not shorten an earlier one either.

**Test** `a_release_ends_none_that_is_about_later_attacks`.

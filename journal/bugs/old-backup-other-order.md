# A backup of 0.3.0 could not mend what 0.4.0 had converted

**Found by** the review of [the change that caused it](upgrade-left-one-copy.md).

**How it showed** `ledger restore` added no slot to a damaged history of several regions.

**Cause** A mend makes the slots again from the verdicts. 0.4.0 packed them region by region, and this release packs them by time.

**Fix** It tries both orders, and takes the one that the disk's hashes vouch for furthest.

**Cost** The backup is read once more.

**Test** `an_old_backup_mends_a_history_that_0_4_converted_region_by_region`.

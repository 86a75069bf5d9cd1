# A recovery used a shown verdict's number again

**Found by** the project's own tests, as a known issue.

**How it showed** If a slot with a region's last verdict was lost on every server, the next verdict took its number.

**Cause** Only a later verdict or order could tell of it.

**Fix** The recovery passes over the numbers that the index has. For each lost slot that the index had not reached, it passes over one more in each region with no later verdict.

**What did not work** Nothing else was tried.

**Cost** Without an index, a quiet region can report lost verdicts that never were.

**Test** `a_recovery_never_frees_the_number_of_a_regions_last_verdict_with_or_without_an_index`.

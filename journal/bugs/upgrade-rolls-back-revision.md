# The upgrade went back to an older revision

**Found by** an independent test of the upgrade, run by a model, minutes after the change that caused it.

**How it showed** Under 0.4.0 a later `cluster.toml` had been copied to the servers, as its manual allows. After the upgrade a revoked token worked, and an attacked region was gone. Where no disk held the logged revision, no server was ever ready.

**Cause** Servers now go back to the revision that the ledger names.

**Fix** Where that has no date, and most members run the same later file, they record that file.

**What did not work** I had seen this case when I made the change, and judged that a step in the changelog would do. A step that is missed must not bring back a revoked token.

**Cost** The exception lasted until the next `apply`, which was [a bug of its own](undated-revision-stays-open.md).

**Test** `a_later_file_that_most_members_run_takes_the_place_of_an_undated_revision`.

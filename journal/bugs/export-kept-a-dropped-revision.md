# A folder still claimed the revision that `export --force` had dropped

**Found by** an independent test, run by a model.

**How it showed** Another folder applied that revision. This one then removed its prefix, with exit 0.

**Cause** The export left the lineage as it was.

**Fix** An export starts it afresh.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_folder_forgets_the_revision_that_an_export_has_dropped`.

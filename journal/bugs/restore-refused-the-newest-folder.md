# A restored zone refused the newest folder

**Found by** an independent test, run by a model.

**How it showed** `apply` advised `export --force`, which brought a revoked token back.

**Cause** A folder forgot its export at its next `apply`.

**Fix** The lineage keeps the last export, which stands for its revision and all before it.

**Cost** Not measured.

**Test** `an_export_stands_for_its_revision_and_all_before_it`.

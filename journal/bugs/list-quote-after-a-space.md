# A quote after a space became part of a name

**Found by** an independent test of access and limits, run by a model.

**How it showed** `203.0.113.0/24, "Acme, Inc"` gave the customer `"Acme`, whose policy then never matched.

**Cause** The CSV library looks for quotes before it trims, and has no setting for that.

**Fix** Spaces before a field's opening quote are taken out first.

**What did not work** Nothing else was tried.

**Cost** One more pass over the list.

**Test** `a_typed_list_reads_as_a_clean_one`.

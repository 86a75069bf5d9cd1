# `init --update --prefixes` or `--roster` deleted what the API had added

**Found by** an independent test, run by a model.

**How it showed** An unchanged CSV file, and `apply`, took three customers' protection away with exit 0.

**Cause** A whole prefix list replaced the API's rows by design. And after an export, a CSV file that had never had a row looked like a decision to remove it.

**Fix** An imported list is merged like any edit. The folder notes the rows that exports bring, until a list agrees with them, and `apply` needs `--replace` if a list undoes one.

**What did not work** Nothing else was tried.

**Cost** Rows that 0.6.0 exported are not in the note.

**Test** `a_list_that_lacks_exported_rows_removes_them_only_with_replace`. `apply_keeps_the_rows_of_the_api_unless_it_is_told_to_replace_them` replaces the test of the old default.

# A restore kept a row of the API that the folder had since undone

**Found by** an independent test, run by a model.

**How it showed** A prefix was exempt again, and nothing said so.

**Cause** The later `cluster.toml` equals the backup's base in that row. So does the file of a folder that never knew of the row.

**Fix** The restore names every row that it keeps against the file, and the command that undoes them. It cannot tell the two cases apart.

**What did not work** Letting the file win would drop every provisioned prefix in the usual case.

**Cost** None.

**Test** `a_restore_keeps_the_rows_of_the_api_and_names_the_tokens_that_it_brings_back`.

# `backup` through a proxy exited 0 with half a file

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** The server died in the middle, and the proxy ended the answer in good order.

**Cause** The command trusted the end of the answer.

**Fix** It checks the file's own checksum before it gives it its name.

**What did not work** Nothing else was tried.

**Cost** The file is read once more.

**Test** `a_backup_that_ends_early_in_good_order_is_refused`.

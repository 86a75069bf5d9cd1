# A collector would not start on a full disk

**Found by** an independent test, run by a model.

**How it showed** Every start exited, so later floods were never recorded.

**Cause** A failure of the first save was fatal, to catch a wrong `--state`.

**Fix** It is fatal only if permission is denied, or if there is no earlier file and the disk is not full.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_full_or_failing_disk_is_no_wrong_path`, which tests only the choice.

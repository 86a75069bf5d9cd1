# A refused update had already written files

**Found by** an independent test, run by a model.

**How it showed** A typo in the second zone left the first one revised, so the next `apply` removed a prefix there alone. Without zones, a refused list deleted the notes that guard the API's rows, and `apply` then removed a customer. Floods on both read clear.

**Cause** One function checked and wrote a revision, and the notes were written before its checks.

**Fix** `Deployment::revise` writes nothing. It gives a revision to write, with its notes, and `init` and `token` check every zone first.

**What did not work** Nothing else was tried.

**Cost** The revisions of all zones are in memory at once.

**Test** `a_mistake_in_the_last_zone_leaves_the_first_as_it_was` and `a_list_may_lack_an_exported_row_once_the_api_has_removed_it`.

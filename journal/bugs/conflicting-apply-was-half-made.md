# An `apply` that conflicted in one zone changed the others

**Found by** an independent test, run by a model.

**How it showed** The API gave a prefix a guard in one zone, and the folder removed that prefix. The other zone dropped it, and read clear in a flood on it. Also, the folder and the API could give one router's number to two zones.

**Cause** `apply` checked and changed one zone after the other, and each only against its own changes by the API.

**Fix** It first makes a dry run in every zone, and holds the names that it adds against those in force elsewhere.

**What did not work** Waiting for every zone's answer was dropped on paper, since a revocation must pass while a zone is cut off. So a conflict in a zone that is out of reach still shows only later.

**Cost** A second dry run in each zone. If the folder adds routers, each zone's configuration is fetched too.

**Test** `a_folder_that_conflicts_in_the_last_zone_or_between_two_changes_none`.

# A collector reported to the old addresses of servers that had all moved

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** Every server got new addresses, and a collector was restarted on its new file. It reported to the old ones, and floods before the `apply` were never recorded.

**Cause** Since [an earlier fix](collector-on-a-lost-revision.md) a collector starts on the revision that it kept, judges and all. Moved servers offer no revision before `apply`.

**Fix** If a later file lists none of a cell's judges, the collector reports to that file's judges as well. Its routers and prefixes stay those of the revision that it kept.

**What did not work** Two options were dropped on paper. Taking only the file's addresses strands the collector if the move is called off. Adding them whenever they differ would send reports to a new server that judges by a file which was never applied.

**Cost** Twice the reports, and a warning for each dead address, until `apply`.

**Test** `collectors_that_restart_on_the_new_addresses_of_all_servers_are_heard_before_apply`.

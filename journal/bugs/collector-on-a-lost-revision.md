# A collector trusted a revision's number

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** After a restore, a number was used for a second revision. The collectors stayed on the first, and a flood on a new prefix read clear. And a collector with a later file ran it at each start, which dropped the baselines of routers that it lacked.

**Cause** The higher number won, and an equal one meant the same contents.

**Fix** A server with a quorum offers the ledger's revision to every sender, which compares digests. A sender keeps the part that a server has vouched for, also if it equals its file, and starts on that. It goes back to a lower number 2 s after its last change at the earliest, when no lease on an earlier revision is left. It returns to a number that it gave up only on a quorum's word, since a server that is shut out still offers it.

**What did not work** Replacing a file of the same number outright would undo local changes to its addresses. So the file stays if its routers, prefixes, tolerance and key are the ledger's.

**Cost** Each sender fetches its own text once at a start, and each answer to its poll is some 70 bytes longer.

**What is left** A sender that knows none of the surviving servers' addresses has nobody to ask, and one that has no key which the restored revision knows is answered by nobody. Both need a new file.
One that has only ever run its own file keeps it, if a restore reuses that number for a revision that differs only in judges. Such a file cannot be told from one whose judges' addresses were edited for a NAT or a proxy, and to replace that would cut the collector off.

**Test** `a_collector_leaves_a_revision_that_a_restore_has_lost` and `a_collector_that_restarts_on_a_file_that_was_never_applied_does_not_run_it`.

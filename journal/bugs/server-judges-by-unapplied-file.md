# A server judged by a file that was never applied

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A server that restarted without a quorum ran its later file, and lost a flood. A member whose file gave it another address ran that file's roster even with a quorum, and supported a false clear.

**Cause** One configuration did two jobs. A server needs its file to find peers that an old disk does not know, and to be found at a new address, so it judged by the file as well.

**Fix** It has two. Its sockets and greetings may come from the file. Its judges, its node and its tokens come from the revision that it saved, or that the ledger names.

**What did not work** Starting wholly on the saved revision [strands an old disk](unapplied-revision-spreads.md).

**Cost** A server with a later file reads the end of its ledger twice at a start. Three still run their file until they hear the ledger: one with an empty disk, one whose saved revision has no date, and one that no longer has that revision's secrets.

**Test** `a_server_that_restarts_without_a_quorum_judges_by_the_revision_that_it_saved` and `a_member_that_has_moved_judges_by_the_ledgers_roster_until_apply`.

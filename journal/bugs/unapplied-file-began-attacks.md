# What a server found by an unapplied file was recorded

**Found by** a reading of [an earlier fix](server-judges-by-unapplied-file.md), by a model.

**How it showed** A server with an empty disk and no quorum judged by its own file. When the quorum returned, its floods were recorded, though that file might trust another key or have a lower ceiling.

**Cause** Floods were held back only from a server that was behind the revision in force, and not from one that was ahead.

**Fix** Neither it nor its peers propose them while it runs another revision than the ledger's. When it goes back, it drops those of a region that the ledger's revision trusts less, and those whose victim it lists otherwise. This also covers a saved revision that has no date, or whose secrets are gone.

**What did not work** On paper, judging nothing until the ledger is heard: an empty disk with the right file, which is the usual case, would then miss every flood of an outage. So it still judges by its file, and misses a flood on a router or prefix that only the ledger's revision has. It holds nothing else to judge by.

**Cost** A real flood is lost if only such a server saw it, it is over, and the file differed in those ways. Its evidence cannot be told from a lie under the revision in force. The same goes for a server that missed a revision.

**Test** `what_a_server_finds_by_an_unapplied_file_counts_only_if_the_revision_in_force_would_have_found_it`. What is left has `known_bug_a_server_with_an_empty_disk_runs_its_file_until_it_reaches_a_quorum`.

# A revision that was never applied reached every collector

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A lost disk was replaced with the folder's `cluster.toml`, which had only had a dry run. The collectors took it, and a flood on a prefix that it dropped read clear.

**Cause** A server ran the higher of its file and the ledger's revision, and handed out what it ran.

**Fix** Once it has a quorum, a server goes back to the ledger's revision, unless it is new or has moved. It hands out only what the log names. So a log with no revision gets its first from the members: the file that a majority of them hold.

**What did not work** Going back on the word of its own disk would strand a server whose old disk names servers that are gone, so it waits for a quorum. With a first revision on every disk, a data folder of another deployment took over the server's addresses, and an existing test caught that. A stored revision of the file's own number now yields if it has the server elsewhere. Waiting for a quorum in that case too stranded newcomers, which learn only from the revision where the leaving members are.

**Cost** Copying a new `cluster.toml` to each server and restarting no longer changes anything. That needs `apply`.

**Test** `a_file_that_was_never_applied_gives_way_to_the_ledger`.

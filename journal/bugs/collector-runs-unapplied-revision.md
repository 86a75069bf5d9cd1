# A collector that was rebuilt from the folder ran a revision that was never applied

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A flood on a prefix that the ledger protects read clear, for good.

**Cause** A sender's own file won if it was later, and servers offered only later revisions.

**Fix** A server with a quorum also offers the ledger's revision to a sender that has a later one. The sender takes it unless it has fetched one since its start.

**What did not work** Going back on any server's word would make senders flap in the 2 s after each `apply`.

**Cost** A collector's new file does nothing until `apply`.

**Test** `a_collector_that_starts_on_a_file_that_was_never_applied_goes_back`.

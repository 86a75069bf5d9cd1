# A flood was lost with the only server that had heard it

**Found by** the simulation.

**How it showed** A server with no quorum named a flood, and never came back.

**Cause** Its answers kept the senders from taping.

**Fix** An answer says whether its server has a quorum. Senders tape until one has. Whole links have no tape, so their floods are still lost this way.

**What did not work** Nothing else was tried.

**Cost** One byte in each answer, and tapes in more outages.

**Test** `a_flood_that_only_a_server_with_no_quorum_has_heard_outlasts_that_server`.

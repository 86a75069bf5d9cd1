# A stalled syslog used up the controller's files

**Found by** an independent test of the clients, run by a model.

**How it showed** It spun on three cores, and a command could not be started for the next victim.

**Cause** Each waiting line had its own socket, and an unconnected one always polls as writable.

**Fix** Lines take turns, on a connected socket.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_daemon_that_does_not_read_ties_up_one_socket`.

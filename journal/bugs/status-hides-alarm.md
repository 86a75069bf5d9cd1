# `status` exited 3 beside an open alarm

**Found by** an independent test of the readers, run by a model.

**How it showed** Its first server was cut off, and the others were distant.

**Cause** It dropped the requests that were under way, asked again, and waited 200 ms.

**Fix** It keeps them, and waits up to 2 s while no server with a quorum has answered.

**What did not work** Nothing else was tried.

**Cost** With no quorum and a stalled server, `status` takes 2 s longer.

**Test** `status_waits_for_a_distant_server_when_the_first_has_no_quorum`.

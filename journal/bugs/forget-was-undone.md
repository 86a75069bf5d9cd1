# A forgotten controller came back after a restart

**Found by** a review of an earlier fix, by a model.

**How it showed** `diversions --forget` was undone if the servers stopped within a second.

**Cause** A server answered before its next save.

**Fix** It saves first, and answers 503 if it cannot.

**What did not work** Nothing else was tried.

**Cost** A synced write for each request.

**Test** `the_routes_of_a_dead_controller_are_listed_after_every_server_has_restarted`, which no longer waits for the file.

# A confirmation did nothing at a server that the controller could not reach

**Found by** an independent test, run by a model.

**How it showed** `diversions` listed the proposal, and `confirm` exited 0 and approved nothing. So it did at a server that had just returned with an empty disk.

**Cause** The server read only its own copy of the report.

**Fix** It asks its peers too, and takes the newest report of each controller.

**What did not work** On paper: having the command send what it has read. That leaves the page and scripts as they were.

**Cost** A confirmation waits up to 1 s for a server that is frozen.

**Test** `a_confirmation_approves_all_that_only_another_server_has_heard_proposed`.

# Twenty failing routes stopped all verdicts

**Found by** an independent test of the controller, run by a model.

**How it showed** A webhook that refused 30 prefixes got no verdict and no reminder any more.

**Cause** Each failure paused the whole output for 100 ms, and retries always went first.

**Fix** A retry that fails pauses only retries. Verdicts, retries and reminders go by how long they have been due.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `any_number_of_failing_routes_starve_no_verdict_and_no_reminder`.

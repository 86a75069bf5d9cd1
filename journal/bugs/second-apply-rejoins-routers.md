# A second revision made silent routers count as joining again

**Found by** an independent test of revisions, run by a model.

**How it showed** Routers were added, exported, and fell silent. Another `apply` within ten minutes made the region read clear, and ended an attack on whole links.

**Cause** A server kept a router's joining date after it had been heard, and gave it to the next revision's judge.

**Fix** Only a router that the last judge still did without keeps its date.

**What did not work** The fix for joining after a restart looked only at the revision's date.

**Cost** A router that has never exported counts as silent on a server that begins to judge its cell with the second revision.

**Test** None in the repository; only the find's script.

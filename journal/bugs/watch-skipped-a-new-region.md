# `watch` skipped the first verdicts of a new region

**Found by** an independent test of the clients, run by a model.

**How it showed** They came while it changed over to other servers, and only the latest was printed.

**Cause** Every region started at its latest verdict, whenever that was first seen.

**Fix** Only the regions that had verdicts at the start do. Any other is read from its first.

**What did not work** I first took any region for new that was not listed at the start. The last verdict of one that had just been removed would have brought its whole history.

A test of this fix, run by a model, gave a region its former name back, and got that name's old history. Verdicts from before the start are now left out, but for the latest.

**Cost** None known.

**Test** `takes_up_a_new_file_when_its_token_and_servers_are_replaced_and_misses_nothing`.

# A sender that stood still for 20 s taped none of its early floods

**Found by** an independent test, run by a model.

**How it showed** A flood that needed that sender was never recorded.

**Cause** The tape was written for the routers that the key's rise knew of. A rise learns of a router only by a sample that is young enough for the live pages.

**Fix** The tape takes its routers from the backlog itself.

**What did not work** We first suspected that the judge had dropped the other senders' pages.

**Cost** None.

**Test** `a_flood_that_needs_a_long_backlog_and_the_live_pages_of_another_sender_is_recorded`.

# One flood made partly read routers cold, and hid the next

**Found by** an independent test of detection, run by a model, within the hour of the change that caused it.

**How it showed** A flood diluted a router's unread records. A second flood was then never named.

**Cause** The fix for partly read routers took any end of being partial for a new template, and made the router cold.

**Fix** Only a new template or rate makes it cold.

**What did not work** The first fix was tested only with a template that came late.

**Cost** None known.

**Test** `a_flood_that_dilutes_the_unread_records_leaves_the_normals`.

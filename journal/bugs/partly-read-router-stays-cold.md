# A partly read router never warmed

**Found by** an independent test of exports, run by a model.

**How it showed** With a quarter of its records under a template that never came, a flood of 1.9 Gbit/s in the rest went unnamed. 0.4.0 named it.

**Cause** The fix for a missing template made the router cold with every datagram.

**Fix** It is made cold when more of its traffic begins to count: at a new template, a new or first rate, and when the lack ends.

**What did not work** Doing that only when the lack ends is a second too late, since that is judged over recent records.

**Cost** None measured.

**Test** `a_router_whose_records_are_partly_unread_supports_no_clear_and_teaches_no_normal`.

# An attack on whole links never ended beside a cell of cached flows

**Found by** an independent test of the core, run by a model.

**How it showed** In a region with one cell of sFlow and one of cached IPFIX, the alarm stayed open for good, and later floods on whole links got no verdict.

**Cause** The end needed calm from every cell, which cached flows never show.

**Fix** It does not wait for a cell that lacks calm only for its cached flows, unless that cell showed the flood.

**What did not work** Nothing else was tried.

**Cost** None measured.

**Test** `no_end_waits_for_a_cell_of_cached_flows_unless_it_showed_the_flood`.

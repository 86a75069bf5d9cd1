# A cache that first showed itself in a flood gave that a wrong size

**Found by** the decoder's author, a model, while tracing peaks of 1.5 times in the scripts of an independent test.

**How it showed.** A flood of 400,000 packets a second read 12,000 at first, took 10 s to reach its size, and then peaked at 740,000.

**Cause.** With an inactive timeout of 1 s and only flows of one packet, a cache passes for none, and its records count at once. So the tracker had last seen a sweep at the start. When the flood's longer flows came, it took them for the sweep of all the time since, and spread them over up to a minute. Later records fell on top.

**Fix.** If the records from a UDP port were coming at once until now, the tracker is told of an empty sweep a second before.

**What did not work.** The running totals in those scripts were blamed first, but their controls showed it too. On paper: to start afresh whenever a router's deliveries change kind. One with sFlow beside a cache does that all the time, and its minute's sweep would be a spike.

**Cost.** None known.

**Test.** `a_cache_that_first_shows_itself_in_a_flood_gives_that_its_size_at_once` in `crates/collector/tests/reporting.rs`.

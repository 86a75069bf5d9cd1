# A restarted collector recorded a flood again

**Found by.** An independent test of the core, run by a model.

**How it showed.** With uncached IPFIX, one of two collectors restarted in a flood. After the flood a second attack was recorded, and lasted 50 s.

**Cause.** An exporter counts as cached until it has sent 64 fresh single packets. Those 64 were played over the next minute, as a cache's first lump
is.

**Fix.** Records are not delivered until the exporter has shown whether it has a cache.

**Cost.** Up to 64 sampled packets of each new process.

**Test.** `crates/flow/tests/all/flows.rs`: `the_first_records_of_an_exporter_with_no_cache_are_not_played_as_cached_flows`.

# A restarted collector recorded a flood again

**Found by.** An independent test of the core, run by a model.

**How it showed.** With uncached IPFIX, one of two collectors restarted in a flood. After the flood a second attack was recorded, and lasted 50 s.

**Cause.** Nothing is known of a cache's first lump but that it may be a minute's, so it is played over the next minute. It went on playing when the
router had long shown that it exports every second, or has no cache. An exporter counts as cached for its first 64 records.

**Fix.** What is played late only by that guess is dropped as soon as newer records come.

**What did not work.** The first fix delivered nothing until an exporter had shown whether it has a cache. That only moved the first lump: with calm
traffic of single packets it was now a flood's first 5 s, and the attack stayed open for 30 s after it. It also left real caches as they were.

**Cost.** None measured.

**Test.** `lab/replay/tests/traps/caches.rs`: `a_flood_in_the_first_lump_after_a_restart_is_not_played_for_a_minute`, and the one after it.

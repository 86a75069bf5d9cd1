# Downloads above a set ceiling were not named, or lost their attack

**Found by.** An independent test, run by a model.

**How it showed.** Hosts with 1.4 Gbit/s under a ceiling of 1 Gbit/s were not named. Open attacks ended when they eased to 1.3.

**Cause.** Downloads are thinned sixteenfold, which left 5 samples a second at that ceiling.

**Fix.** Under a set ceiling, a host at the ceiling keeps 128 samples a second, if its routers take so many.

**Cost.** Prefixes with a ceiling under 25 Gbit/s pass up to 16 times as many downloads to their hosts' counters. This was not timed.

**Test.** `lab/rig/tests/rig/tracker/changing.rs`: `downloads_well_above_a_ceiling_are_named`.

# `dismiss --expect` added no row while any zone was cut off

**Found by** an independent tester. Each run said that the routes were not released, which was untrue, and the false alarm was diverted again after two minutes.

**Cause.** The release went to every zone, and the command returned at its `zones-missed`, before the row.

**Fix.** A dismissal goes only to its attack's zone. A step that fails holds up no later one, and the command reports all failures at its end.

**Test.** `a_flood_is_dismissed_and_confirmed_in_every_zone` in `tests/zones/expected.rs`.

# A second controller revived a withdrawn route

**Found by** an independent test, run by a model.

**How it showed** Its hold had stood still while it was down. It repeated a blackhole that the first had withdrawn, and then withdrew it under the spent key.

**Cause** Each controller's hold runs on its own clock, but both share the key of its end.

**Fix** Once a hold is overdue by the wall clock, its route is repeated only while the region is unknown, and a blackhole never. A route that was repeated then is withdrawn under a key of its own.

**What did not work** Counting the time of absence as calm was rejected, since nothing says that the region was known.

**Cost** A receiver that forgets such a route does not get it back while the region is calm.

**Test** `a_twin_that_was_down_revives_no_route_whose_hold_is_over`.

# Removing drained routers made an attack of their former traffic

**Found by.** An independent test, run by a model.

**How it showed.** A steady service moved from three routers to three others. When the first three were removed or put into maintenance, it was named.

**Cause.** Only their baselines offset the others' rise, and those stopped counting with their routers.

**Fix.** The greater of the absent and the present routers' baselines counts (`key/absent.rs`). A departed router's rows fade like an idle one's, and are saved as a part of the pool.

**Cost.** If routers take their traffic to another cell, a flood in the old one can need what it did before the move for some minutes, and half of that for a week. Split cells do not have this fix.

**Test.** `a_service_that_fails_over_from_routers_which_stop_counting_is_no_attack` and `their_baselines_do_not_add_to_what_the_others_have_learned_since`, in the rig.

**What failed.** The gauges still drained at the sum of both baselines, which hid a flood of three times the service. They now count absent routers by half.

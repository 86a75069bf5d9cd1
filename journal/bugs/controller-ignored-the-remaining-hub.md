# A controller ignored the remaining hub

- **Found by** an independent test, run by a model.
- **It showed** as a blackhole that stayed after its release, and no new diversions.
- **Cause.** Lists were compared by a sum over zones, which is lower at a hub that is cut off from one.
- **Fix.** Readers join the lists zone by zone. See [orders across zones](../orders-across-zones.md), also for the cost.
- **Test.** `a_hub_that_lacks_a_zones_orders_ends_none_of_them_and_is_obeyed_for_the_other_zones`.

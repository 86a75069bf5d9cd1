# A preview counted on an attack that was already released

**Found by** an independent test, run by a model.

**How it showed** It named nothing, and the release withdrew a route in mid-flood.

**Cause** A route goes on listing the attacks that it has served.

**Fix** The preview leaves out each attack that a standing release covers and no confirmation has taken back.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_released_attack_keeps_no_route_until_it_is_confirmed`.

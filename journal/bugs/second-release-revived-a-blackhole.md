# A second release brought a blackhole back

**Found by** an independent test, run by a model.

**How it showed** `release` of the same or a wider prefix exited 0, and the released blackhole was announced again. 0.6.0 did not do that.

**Cause** The preview left released attacks out of `up_to`. The new order was thus about no attack, and ended the first.

**Fix** `up_to` covers every open attack on the prefix.

**Cost** None.

**Test** `a_second_release_is_about_the_attack_that_the_first_has_released`.

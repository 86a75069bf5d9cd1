# Two zones halved a flood

**Found by** an independent tester.

**How it showed** 3 Gbit/s in each of two zones got no route and no message under `from_bps = 4.5e9`, from the zones' own controllers.

**Cause** Only the hubs added up a victim's floods in several zones.

**Fix** They tell each zone that sum. See [the twins' rule](../controllers-that-know-less-than-their-twins.md).

**Test** `tests/zones/other_zones.rs`, `only_a_victim_of_several_zones_has_a_sum_and_each_of_them_is_told_it`, and `a_hubs_sum_raises_only_the_reported_peak_of_an_open_attack_on_that_victim`.

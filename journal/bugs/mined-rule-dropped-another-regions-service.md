# A mined rule dropped another region's service

**Found by** an independent tester, on 0.8.0.

**How it showed.** A game's players all entered in one region, and a UDP flood on its host in another. The mined rule dropped the whole game.

**Cause.** Only the attack's region was asked for the victim's calm. With enough web traffic there, the miner took it that the host had no UDP service.

**Fix.** Every region and zone is asked. The answer names the groups that were not heard, and no bold rule is mined while there is one. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `a_victims_calm_comes_from_every_region_and_each_learns_when_the_attack_is_over` in `evidence`, and `no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered` in `controller`.

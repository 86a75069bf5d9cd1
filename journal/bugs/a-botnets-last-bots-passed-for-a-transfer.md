# A botnet's last bots passed for a transfer

**Found by** an independent tester, before the release. 0.8.0 mined the flood's length and dropped it all.

**How it showed.** Behind flow caches, twelve bots flooded a game server. [A mean length is not mined](a-guess-shaped-a-rule.md), so eight rules each named one bot's source port. They dropped 66%, and `otherwise` never acted.

**Causes.** The caches gave their records in a burst every 2 s. Each read between two bursts saw no flood, and started the shortfall's 3 s anew. And the four bots that were left had the shape of a transfer, which must be a third of the attack to count.

**Fix.** If only flow caches show an attack, a read that sees no flood leaves the 3 s running. And where over four rules each stop one sender at a port, the other streams to that port count from a tenth of the attack.

**A wrong guess.** By reading, a few heavy records made no significant shortfall. A fix for that passed its test and left the real case as it was. The headers, printed three times a second, showed the bursts.

**Not taken.** Counting the sources of all streams, stopped or not, when telling a transfer. A real transfer that began beside a botnet would then be mined, and dropped. The fix changes no rule.

**Cost.** This flood gets `otherwise`, where 0.8.0 had one rule. A real transfer to that very port leads to `otherwise` from a tenth of the attack, not a third.

**Tests.** `a_shortfall_lasts_through_a_flow_caches_silence_but_not_through_a_pause_or_once_the_rules_match` and `bots_that_find_no_room_among_the_rules_fall_short_and_a_transfer_beside_a_botnet_does_not`.

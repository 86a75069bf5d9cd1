# Short pulses never got `otherwise`

**Found by** an independent tester, on 0.8.0.

**How it showed.** Ordinary ACKs for 2 s in every 3 got no rule and no diversion, and nothing was listed.

**Cause.** Any read in a pause started the shortfall's 3 s anew.

**Fix.** The time adds up for each victim, across its attacks within one hold. Only a read in which the rules match the flood clears it. A flood that has no rule at all falls short however few its samples are, so it is listed, and people are told. With no other action in the policy, the refusal now goes once rules do match.

**Test.** `a_shortfall_runs_on_in_a_flow_caches_silence_stands_still_in_a_pause_and_ends_once_the_rules_match` and `pulses_that_are_attacks_of_their_own_add_up_to_a_shortfall_within_their_hold`.

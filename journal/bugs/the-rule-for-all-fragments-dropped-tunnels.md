# The rule for all fragments dropped tunnels

**Found by** an independent tester, before the release.

**How it showed.** A tunnel lost all of its short fragments, although the other rules dropped the whole flood. The rule also took another victim's place in the budget.

**Cause.** A row's calm with no fragments was taken as proof that none would come.

**Fix.** The rule is gone. [Its entry](../short-fragments.md#why-it-was-taken-back) has the numbers.

**Test.** `a_tunnel_that_begins_during_a_flood_of_long_answers_keeps_its_short_fragments`.

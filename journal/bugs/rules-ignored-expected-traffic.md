# Mined rules ignored expected traffic

**Found by** reading the code.

**How it showed.** A rule could drop traffic that an operator had said to expect, if none had come before the attack.

**Cause.** The miner knew only the calm samples.

**Fix.** An attack's headers come with the victim's rows, and an adaptive policy's rules keep clear of those that the calm does not show yet. One that it does show is left to the calm, or a row for a game's port would forbid every rule against a flood on that port. Merged and borrowed rules, and policies without `adaptive`, still go by the calm alone until the victim is read. A row [gives way](an-expected-row-got-a-host-blackholed.md) if it would cost the victim its rules.

**Test.** `expected_traffic_is_spared_before_any_of_it_has_come`.

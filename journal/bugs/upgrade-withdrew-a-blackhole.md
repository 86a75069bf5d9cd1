# An upgrade withdrew a blackhole in mid-attack

**Found by** an independent tester, who checked the fix for customers' exact names.

**How it showed** The rules said `Acme` and the list `acme`, which worked in 0.8.0. After the upgrade the blackhole was only proposed, and the victim had no route.

**Cause** The caution for a namesake also applied to a policy that was already running.

**Fix** At the upgrade such a name is bound to the only customer that it fits. The controller still reports the spelling. See [the decision](../whose-addresses.md).

**Test** `an_upgrade_keeps_the_whole_policy_of_the_only_customer_that_a_name_fits`, and `a_namesake_does_not_inherit_the_blackhole_that_an_upgrade_has_kept` for the opposite case.

# A reload blackholed a namesake

**Found by** an independent tester, who checked the fix for customers' exact names.

**How it showed** With `acme` and `ACME` both listed, a policy for `acme` was replaced by a blackhole for `ACME`. The reload blackholed acme's host until the prefix list was read again.

**Cause** Any saved name in lower case was taken for one that 0.8.0 had folded, and was respelt as the rules had it.

**Fix** Only a state file of an earlier version counts as folded, and a folded list allows no new blackhole. See [the decision](../whose-addresses.md).

**Test** `a_reload_never_blackholes_a_namesake` and `only_an_earlier_versions_names_count_as_folded`.

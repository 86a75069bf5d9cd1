# A carpet's rule dropped a customer inside it

**Found by** an independent tester, on 0.8.0.

**How it showed.** One customer had a /28 inside another's /24. The rule for a carpet on the /24 dropped all of the inner customer's well-sampled service.

**Cause.** The filter that keeps other customers' packets out of a profile also took them out of the calm, although the rule covers them.

**Fix.** Only profiles are filtered, and customers' tokens reach no other headers. The calm is thinned by row of the prefix list, so a small customer keeps its samples. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `a_carpets_calm_has_a_quiet_customer_inside_it_and_its_profile_does_not` in `evidence`, and `no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered` in `controller`.

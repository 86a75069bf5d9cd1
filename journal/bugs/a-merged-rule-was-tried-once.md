# A merged rule was tried only once

**Found by** reading the code, before the release.

**How it showed.** A service that began under a merged rule, or up to 10 s before it, was dropped for as long as the campaign lasted.

**Cause.** A whole answer settled the trial.

**Fix.** Each merged rule is tried again every 10 s, after all first trials. A repeat needs 10 samples at an address, since floods that are too thin to be named leave strays at many, and each address that is left out costs up to 15 rules. Routers that hide what they drop never show such a service.

**Test.** The random scenes of `no_bold_rule_goes_out_unheard_and_no_rule_drops_a_service_once_all_have_answered` begin a service after the first trials.

# A confirmation approved more than was shown

**Found by** an independent test, run by a model.

**How it showed** A confirmed rate limit became a later size's discard. One given during an upgrade approved a later policy's blackhole, and a later vector's broad rule. With no threshold, a wider `allow` widened a confirmed blackhole.

**Cause** The first three came from my fixes of [reloads](reload-withdrew-confirmed-routes.md) and [upgrades](upgrade-lost-confirmations.md), which ignored rates and matched any policy or rule. The last approved the whole victim, whatever the bounds.

**Fix** A proposal stands for another limit only if no policy has its own rate any more. Unknown policies approve no unlisted blackhole, and a proposal of 0.6.0 no broad rule. A blackhole is approved within the bounds of its time, which are now part of the digest.

**What did not work** Nothing else was tried.

**Cost** A limit that is edited into a discard is proposed anew. With no threshold, a confirmed limit still approved the same match at any rate, until [a later fix](confirmed-limit-approved-a-sterner-rule.md).

**Test** `a_confirmed_limit_approves_no_sterner_rule_of_a_later_size`, `a_confirmation_under_unknown_policies_approves_no_unlisted_blackhole`, `wider_bounds_add_nothing_to_a_blackhole_that_has_no_threshold`.

# A hub refused a token that `apply` had just put in force

**Found by** an independent test, run by a model.

**How it showed** 401 for up to half a second.

**Cause** An idle hub reads each zone twice a second.

**Fix** Before it refuses a request that shows a token, it reads the zones.

**What did not work** On paper, having `apply` wait for the hubs. A token can also be applied in each zone itself.

**Cost** A wrong token is refused one round trip later. Such requests share their reads, as all others do.

**Test** `a_new_token_works_at_the_hubs_once_it_is_applied`.

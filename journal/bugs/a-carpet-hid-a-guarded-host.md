# A carpet hid a host from its guard

**Found by** an independent test, run by a model.

**How it showed** A host with 1.2 million packets a second through two routers of its guard, one in each cell, was not named while a thin carpet was open on its /24.

**Cause** A carpet's reviews looked through one group. There the host had one router, which was trimmed. So the host got no key, and the guard's judge was sent only the other router.

**Fix** Each group can release a host. A collector that forwards also forwards the hosts that stand apart with no router left out.

**What did not work** Releasing those hosts was rejected by reading, since one liar could then take addresses out of a carpet.

**Cost** A guarded carpet is reviewed once more for each group, and once for its judges. That was not timed.

**Test** `a_carpet_hides_no_host_that_only_another_group_can_confirm`.

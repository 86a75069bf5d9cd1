# A crowd held an attack open after its flood

**Found by.** An independent test, run by a model, and our own check of [the bound on excuses](short-answers-end-a-dns-attack.md).

**How it showed.** The attack stayed open for minutes: if a resolver started just as a DNS flood stopped, if a web crowd was sampled at 1 in 32,768, or if any crowd came through flow caches.

**Cause.** The first two came with that bound. The resolver never got its excuse, and at coarse sampling one dip of the noisy excuse lost it for good. Behind caches, other traffic was sought in the last 0.6 s, of which they have told nothing.

**Fix.** The bound is never below the highest excuse so far. One large DNS answer for 16 plain ones is always excused. Other traffic is read up to the witnesses' watermark.

**Cost.** Short answers end a DNS attack again if they are 16 times its packets. Those are the samples of a resolver.

**Test.** `a_resolver_that_starts_just_as_a_flood_stops_does_not_hold_it` and `a_crowd_holds_no_flood_open_behind_caches_or_coarse_routers`, in the rig.

**Still open.** A crowd whose SYNs replace a flood's within seconds, at up to about twice their rate, gives the same counts as a flood that requests have joined. We keep that attack open, since a false clear is worse.

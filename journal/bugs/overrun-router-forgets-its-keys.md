# An overrun router knew only the busiest of its keys that had no room

**Found by** the tests of [the last fix](overrun-router-misses-a-flood.md), which left it open.

**How it showed.** Beside 32,768 services of 16 kpps, a flood of 200 kpps on a quiet host was not named. Beside services of 60 kpps the region read unknown for good in calm, which one liar could bring about.

**Cause.** One bound stood for all of a router's missed normals. A trial lasted 2 to 4 s, which a thin flood outlasts. And every busy service that came on trial raised the doubt that withholds calm.

**Fix.** From its first trial on, a router counts the samples that no key learns in a count-min sketch of its own, in `overrun.rs`. A key's missed normal is the lesser of that count and the old bound. Keys that the sketch does not know go on trial first, a trial goes on while its key has doubled, and only a rise against the sketch raises doubt.

**What did not work.** The sketch alone named floods from 100 kpps, since the smaller ones lost their trials. Starting it at the first key that was turned away raised 524 false attacks: keys had been waiting for their turn before that. Turning the counts into normals was dropped on paper. A flood that waits for its trial is in them, and a web server's requests would no longer explain its SYNs.

**Cost.** Up to 16 MB for a cell whose routers all have keys on trial, and half as many keys on trial again. For 8 s after the room fills, and [once after a restart](restart-of-an-overrun-router.md), only the old bound holds. A key that shares its counts with services at most of its routers still needs three times their rate. No bounded memory can avoid that for any number of keys.

**Test.** `an_overrun_router_names_floods_that_are_smaller_than_its_services_and_is_calm_beside_those`, in `lab/replay/tests/traps/bounds.rs`.

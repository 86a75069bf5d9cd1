# Giving up an output leaves its blackholes in the relay, and disturbs the others

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A blackhole output was added by a reload, and later given up. Each diversion and each release of its prefix then left a blackhole in BIRD. And giving up a dead output turned up to 17 of a healthy one's 20 blackholes into diversions, over 3.3 s at `pace = 5`. Both repeated, and neither shows at `31c581a`.

**Cause.** By reading. The relay now remembers the routes of a connection that has ended, under its output's identity. `give_up` makes it forget by reconnecting every output under a new identity, in `daemon/outputs.rs`. For an output that a reload added, that comes out as the old one. The others lose their remembered routes too.

**Fix.** None. It showed too late for a fix and its outside test.

**What did not work.** That reconnection was itself the mend of an earlier find. Undoing the relay's memory would bring back the swap of a blackhole at every stall of ExaBGP, which needs no rare command, so it stays.

**Cost.** The bugs are open. Restart ExaBGP after a `give_up`.

**Test.** None yet.

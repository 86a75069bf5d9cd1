# An attack above a set ceiling had no size and no entrances

**Found by** an independent test of the core, run by a model.

**How it showed.** An operator set a ceiling below a host's standing traffic. The attack was recorded with 0 pps. When its three routers fell silent it ended, and the region read clear.

**Cause.** Entrances were the routers whose traffic had risen, and a ceiling needs no rise.

**Fix.** Where the ceiling is the only shape that stands, the attack has no other kind, and the traffic has risen by under a quarter, each router's size is all of its traffic to the host.

**What did not work.** Doing so whenever a ceiling is passed was dropped on paper: a host's own traffic would count in the size of a SYN flood on it. The first fix did not ask whether it had risen. A ceiling is often passed before a shape stands, so peaks on busy hosts read up to three times too high, as an independent test of detection, run by a model, found. Asking whether a class had doubled failed: that is measured without the largest routers' normals.

**Cost.** Such an attack's size includes the host's usual traffic.

**Test.** `usual_traffic_above_a_new_ceiling_has_a_size_and_witnesses`, in `lab/replay/tests/traps/revisions.rs`.

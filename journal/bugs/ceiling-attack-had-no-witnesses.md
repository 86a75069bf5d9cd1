# An attack above a set ceiling had no size and no entrances

**Found by** an independent test of the core, run by a model.

**How it showed.** An operator set a ceiling below a host's standing traffic. The attack was recorded with 0 pps. When its three routers fell silent it ended, and the region read clear.

**Cause.** Entrances were the routers whose traffic had risen, and a ceiling needs no rise.

**Fix.** Where the ceiling is the only shape that stands, each router's size is all of its traffic to the host.

**What did not work.** Doing so whenever a ceiling is passed was dropped on paper: a host's own traffic would count in the size of a SYN flood on it.

**Cost.** Such an attack's size includes the host's usual traffic.

**Test.** `usual_traffic_above_a_new_ceiling_has_a_size_and_witnesses`, in `lab/replay/tests/traps/revisions.rs`.

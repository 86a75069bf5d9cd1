# The upgrade withdrew a blackhole that a plain `divert` had put in force

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Under 0.4.0, with one output that had `blackhole = true`, `divert` discarded traffic. After the upgrade the order still stood, and its route was gone.

**Cause.** [An order without `--blackhole` no longer discards](divert-order-blackholed.md). The changelog said so only of later orders.

**Fix.** The first step of the upgrade is to give such orders again with `--blackhole`.

**What did not work.** Keeping the old meaning for old orders would keep blackholes that nobody asked for.

**Cost.** One more step, for those deployments.

**Test.** None in this repository, since only the steps changed. The finder's control gives the order that way, and keeps the route.

# Each restart withdrew a blackhole that was ordered over a diversion

**Found by** an independent test of the controller's fixes, run by a model.

**How it showed.** One output diverted and another blackholed, to one peer. After `divert` and then `divert --blackhole`, every restart took the route from the router for 20 ms, or 3 s at `pace = 5`.

**Cause.** A start sweeps the places of standing orders that its state does not hold, in case they were sent while the disk was full. The diversion beneath had none. Its withdrawal reached the relay before the other output had repeated its blackhole.

**Fix.** A place needs no sweep if an output that may reach the same peer has sent a blackhole for it.

**What did not work.** The first test passed without the fix, because the rig's restart does not read the past orders.

**Cost.** Two outputs with no `neighbor` count as one peer. A diversion that was sent unsaved beneath such a blackhole, to a peer that is really another, is not swept.

**Test.** `a_restart_withdraws_no_diversion_that_lies_beneath_a_blackhole_at_the_same_peer`, in `crates/controller/src/plan/tests/withdrawals.rs`.

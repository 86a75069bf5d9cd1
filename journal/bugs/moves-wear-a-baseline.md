# Moves wore a baseline down

**Found by** an independent test of operations, run by a model.

**How it showed.** Routers moved between two cells four times within minutes, and a host's usual traffic was named.

**Cause.** A cell learned the seconds before its newcomers came as a lull. [Learning no silence](silence-learned-as-a-lull.md) had cured that already, with no test of moves. A second cause was left: routers that seldom sample a host share one normal, and movers took an even part of that, even if all of it was theirs.

**Fix.** After a move, the pool is at least what the movers can have had of the old one.

**What did not work.** Adding all of that to the pool was dropped on paper: leavers take nothing out of theirs, so each return would double it.

**Cost.** For some minutes a busy key's normal can be too high, by 0.3 samples a second for each mover at most.

**Test.** `moves_wear_no_normal_down`, which fails if silence is learned, and `a_service_that_is_spread_thinly_over_the_movers_keeps_its_normal`, in `lab/replay/tests/traps/revisions.rs`.

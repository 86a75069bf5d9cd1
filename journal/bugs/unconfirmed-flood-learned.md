# An unconfirmed flood through several routers was learned

**Found by** an independent test of the core, run by a model.

**How it showed.** With f = 3, a thin flood came through three routers for 50 s. It then spread to five, and was never named.

**Cause.** A router's flood is kept from its normal if it stands by itself. That was asked only in the windows in which the sum stood. One router needed the longest, in which the sum was too heavy to count.

**Fix.** It is asked in every longer window too.

**What did not work.** Asking it with no unconfirmed flood was dropped on paper: a router's row can stand alone while the others' traffic explains it.

**Cost.** None is known.

**Test.** `an_unconfirmed_flood_through_several_routers_is_not_learned`, in `lab/replay/tests/traps/learning.rs`.

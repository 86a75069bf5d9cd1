# A blackhole that neither of two attacks had earned

**Found by** an independent test of the controller, run by a model.

**How it showed** A large attack through 2 routers, and then a small one through 6, met a policy of 5 Gbit/s and 5 routers.

**Cause** The new attack took the larger peak and the larger count of routers of the two.

**Fix** As for [the confirmation](confirmation-carried-over.md): each attack is judged by its own figures.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `one_attacks_size_and_anothers_routers_make_no_blackhole`.

# A release of one host dropped a carpet's route later

**Found by** an independent test of the controller, run by a model.

**How it showed** The /24 rightly stayed, but was withdrawn when the carpet came back within its hold.

**Cause** A new attack inherited nothing if any release overlapped the victim.

**Fix** [Earlier attacks keep what is in force](confirmation-carried-over.md), and a release is applied to each route.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_release_of_one_host_leaves_a_carpets_route_to_its_next_attack`.

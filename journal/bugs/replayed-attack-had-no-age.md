# A controller that had been cut off blackholed a victim whose flood was over

**Found by** an independent test of the clients, run by a model.

**How it showed** After 9 s without its streams it acted at once on an attack that ended 2 s later, and kept the route for a hold.

**Cause** Only a live verdict had an age. An attack from a replay had the size of its first verdict, and passed for one that a judge sees now.

**Fix** The feed keeps the age at which each open attack arrived, and the plan gives an old one its 3 s to end.

**What did not work** I weighed a new snapshot after such a replay, which has true sizes. On a slow link its own replay is old again, so that need never end.

With the first fix, such an attack's verdict reached the outputs [before its route](verdict-before-its-divert.md). The verdicts now wait as long.

**Cost** A flood that began over 2 s before the controller's return, and goes on, is mitigated and reported 3 s after it.

**Test** `an_attack_that_a_replay_brings_late_is_diverted_only_if_it_goes_on`. Only the find's script shows that the feed gives the age.

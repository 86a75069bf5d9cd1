# A short release ended a longer one inside it

**Found by** an independent test, run by a model.

**How it showed** A host was released for 24 h, and its /24 for 5 s. The blackhole returned after 5 s.

**Cause** A release ended every release inside its prefix.

**Fix** It spares a narrower one that lasts longer. Releases are stored under a new tag, and those of older logs keep their rule, so that every checkpoint gives the same state.

**What did not work** Nothing else was tried.

**Cost** To shorten a release, name its own prefix.

**Test** `a_short_release_ends_a_longer_one_only_of_its_own_prefix_or_in_an_older_log`.

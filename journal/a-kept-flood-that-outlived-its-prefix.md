# A kept flood that outlived its prefix

**How we knew.** `a_kept_flood_outlasts_the_removal_of_its_prefix…` failed in two of four runs on a busy machine, once on 0.7.0's code. It looked like a test that fails by chance, and 16 copies on three cores all passed. In both failures the servers had restarted slowly, so they had no quorum yet when the collector woke.

**The cause.** The collector then fetched the configuration that removed the prefix before it could deliver the flood. A run that is still open is restated under each new version. The fold took that version for the flood's own, found no such prefix, and refused the run. A test that wakes the collector beside a single server lost the flood in six runs of six.

**The cure.** If the version that the owner knew no longer lists a run, the fold goes by the one that was in force when the flood was confirmed. The new test then passed six of six.

**Wrong guesses:** that a tracker three seconds old had not named the flood, and that the earlier version had not been saved.

# The upgrade from 0.6.0 repeated the last minute's messages

**Found by** an independent test, run by a model.

**How it showed** A flood that had ended shortly before the upgrade was told again.

**Cause** Its state has no place in the history, so it counted as a lost folder, for which a minute is read again.

**Fix** With that state only the 2 s are read again in which 0.6.0 gathered floods unsaved.

**What did not work** Nothing else was tried.

**Cost** A flood that had ended before the controller's last report, but was not recorded by then, is not told.

**Test** `an_upgrade_reads_again_only_what_0_6_0_may_have_been_gathering`.

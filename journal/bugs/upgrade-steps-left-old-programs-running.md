# The changelog's steps left programs running

**Found by** an independent test, run by a model.

**How it showed** After the upgrade, the old speaker showed routes as announced that a stalled router lacked. After going back, a running flood read clear.

**Cause** No step restarted the speaker or the relay. None stopped the collectors, which overwrote the state files that were put back.

**Fix** The steps now do.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** The finder's controls follow those steps. The repository has no test of them.

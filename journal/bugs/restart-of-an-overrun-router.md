# A restart with no room named services, and missed floods

**Found by** reading, while working on [a fault that was left open](overrun-router-forgets-its-keys.md).

**How it showed.** In two ways, both in virtual time. With only a few more busy hosts than room, some of them were named just after a restart. And beside 32,768 services, a flood of 60 kpps that began around a restart had no name.

**Cause.** A trial ends only when newer ones displace it. With few of those, a service stayed on trial for good. So it was in neither the sketch nor the bound, and keys on trial were not saved. The sketch was not saved either, so a flood in its first 8 s was its own normal.

**Fix.** Keys on trial are saved last, and return to their trials. The third format of the normals holds each sketch, at a byte for each count. Restored keys count as having waited for room, since some of them did.

**What did not work.** A bit for each count was dropped on paper: no one threshold suits all classes and sampling rates. There is no way without a new format. With nothing saved, that flood's samples are those of a service that had no room.

**Cost.** While routers lack room, a cell saves up to 4 MB more every 5 s, or 2 kB for each router if that is more. 0.4.0 and earlier builds cannot read the format, and learn afresh.

**Still open.** A sketch needs 8 s, or 21 s before a restart. Counting the time before the room filled as quiet was not built: a new prefix list or a cold start fills it with hosts that were never quiet.

**Test.** `nor_are_those_whose_trial_never_ended` and the test after it, in `lab/replay/tests/traps/bounds.rs`. The fixture `third.normals` is the second with a small sketch added by hand.

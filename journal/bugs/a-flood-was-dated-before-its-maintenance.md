# A flood was dated before the maintenance of its routers

**Found by** the case of an independent test, run by a model, which failed in one run of four.

**How it showed** Three of eight routers went into maintenance, and at once showed SYNs to a web server. An attack was recorded. In the rig that happened in 9 of 20 scenes, and in none if the flood began 50 ms later. Ten more runs on real processes did not show it.

**Cause** The collector confirmed the flood before it had been told of the maintenance. The fold left a router out only if its maintenance began before the flood's date, which can be some tens of milliseconds early.

**Fix** A maintenance also counts if it began before the flood's confirmation, and within a second of its date.

**Wrong guesses** The least baseline was suspected, since it had just changed. Then the host's usual SYNs were, since one of them makes a router a witness.

**What did not work** The witnesses in service were made to need half of the flood's rate. An independent test showed that a collector which was cut off then lost real floods, 6 of 6. The rule also changed none of 80 scenes of this race, so it was taken out. The floor cannot tell such witnesses from real ones either: one sample in 50 ms reads as 20,000 packets a second at 1 in 1,000. So usual samples can still bear out a flood, mostly during a cut.

**Cost** A flood of those routers alone is not recorded if it began under a second before their maintenance, and was confirmed after its start.

**Test** `nor_if_their_flood_is_dated_a_moment_before_they_left`, in the rig. The two tests after it hold the opposite cases.

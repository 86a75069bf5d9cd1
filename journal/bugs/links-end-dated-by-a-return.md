# An attack on whole links was dated to end when a collector came back

**Found by** an independent test of the core, run by a model.

**How it showed** A collector was down for 15 s from just after a flood. The attack's end was dated 17 s late.

**Cause** Its end was the start of the last unbroken calm. Members passed on their last sightings only for victims.

**Fix** It ends at the last sighting that any member remembers, as a victim's attack does. Calm dates it only if none does.

**What did not work** Nothing else was tried.

**Cost** If every server that saw the flood's last part has restarted, and one that saw only its first part has not, the end is dated early.

**Test** `a_silence_after_the_flood_does_not_date_its_end`.

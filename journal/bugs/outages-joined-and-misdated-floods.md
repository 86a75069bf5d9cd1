# Outages of judges and senders joined, parted and misdated floods

**Found by** independent tests, run by a model, and a random campaign in the rig, written by a model.

**How it showed** A flood that outlasted an outage was dated 10 s back at most. One that ended just before it was joined to the next. Overloaded judges recorded floods too small.

**Cause** A returning judge believed a few merged samples of the time that it had missed, and the tapes began too late to show the first end.

**Fix** [Only tapes speak for a silence](../unheard-time.md).

**What did not work** See there.

**Cost** See there.

**Test** `pulses_round_random_outages_each_have_their_own_record`, `a_flood_that_outlasts_a_long_outage_of_its_judges_has_its_date` and `judges_that_have_time_for_a_part_of_a_flood_record_its_whole_size`.

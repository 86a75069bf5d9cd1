# A cut-off owner held an end for a hole that no ring has

**Found by** an independent tester, who was asked to break the ends that wait for replays.

**How it showed** One server of a split cell was cut off from its senders, and the senders restarted in mid-flood. The attack was still open 235 s after the flood.

**Cause** The cut-off owner owes all the time since the cut. That debt counted for nothing only if the other owners had watched the whole flood, and they had not watched the 3 s of the restart.

**Fix** An owner that hears the senders owes every gap that their rings can fill. So against a debt whose senders are away, its watches count from the first to the last, gaps included. A debt that is being replayed still holds the end, since that wait is short.

**Test** `an_end_waits_for_no_cut_off_owner_to_fill_a_hole_that_an_owner_in_touch_does_not_owe`.

# An edit that a collector missed made watched addresses cold

**Found by.** A model, while it fixed edits for running collectors.

**How it showed.** A /23 became a /22 while its collector was down for 2 s. A carpet that began 2 s later was learned.

**Cause.** A snapshot had only a sum for the rows of each /16. That told where rows had changed, but not which addresses had been watched.

**Fix.** A snapshot has the prefixes and limits of its list. Keys are restored under that list, and the edit is then made by the same code as in a running tracker.

**Cost.** About three bytes for each row in every snapshot, so 3 MB for a million prefixes. They are packed outside the lock. The time was not measured.

**Test.** `an_edit_while_the_collectors_are_down_hides_no_flood` and `nor_does_it_name_a_standing_service`, in the rig.

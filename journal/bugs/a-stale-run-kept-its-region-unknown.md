# A stale run kept its region unknown

**Found by** an independent tester, in a trial of [stale owners' yielding](../a-stale-owner-yields.md).

**How it showed.** An operator raised a floor while one collector was cut off, and a stream began at 88% of it. No attack was recorded, but the region read unknown for as long as the stream lasted. A service that grew while its owner was away did the same.

**Cause.** An open flood needs less than a name does, so that it does not flap. The stale owner's flood had earned its name only under the old floor or baseline, and lasted under the new ones. The fold waited for its end.

**Fix.** Once a flood's limits or baseline have risen, it needs what a name now takes, until it has surely had that much. This holds for every owner, so an attack also ends if its floor is raised above all that it has reached.

Letting the region read clear beside such a run would have been shorter. But the run would never be learned, and would become an attack when the current owner next restarted.

**Test.** `a_stream_that_only_an_old_floor_has_named_ends_under_the_new_one_and_a_flood_over_that_goes_on`. Without the fix, the third of its seeds stays unknown.

**Cost.** So small a shortfall takes the longest calm. On real processes both scenes read unknown for 15 s after the cut healed.

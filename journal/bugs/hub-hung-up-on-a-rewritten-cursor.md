# A hub never refused an old cursor of a rewritten history

**Found by** a review of the code, and shown on real processes by an independent tester.

**How it showed.** A zone's members returned on older disks, and the zone took 300 more slots. A reader that resumed at a hub got 200 and
a closed stream, every time, and so never learned that verdicts had been lost. The zone's own servers answered 409.

**Cause.** A subscriber holds a cursor only against the newest 256 slots. A server also read the cursor's slot from its disk before it
answered, and the hub had no such step.

**Fix.** Server and hub share `check_against_disk`.

**Test.** `a_hub_refuses_an_old_cursor_of_another_history_as_the_zone_does`.

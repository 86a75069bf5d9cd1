# A twin with no quorum pinned a blackhole

**Found by** an independent tester, on real processes. It came with the fix by which a shared route stays while another zone's controller needs it.

**How it showed.** Two zones' controllers shared a webhook. A flood through both had ended, and one zone lost its quorum during the hold. The blackhole stayed past the other zone's hold, and after a release there.

**Cause.** That zone's controller still reported to its last server, and its hold stood still. So it was up, and wanted the route.

**Fix.** No withdrawal waits for a twin's blackhole whose hold is overdue, nor for a route that a later release takes. A diversion whose hold stands still is waited for, as the twin itself would keep it.

**Test.** `a_twin_that_stands_still_keeps_no_blackhole_past_its_hold_or_a_release`.

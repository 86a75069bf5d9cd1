# A verdict that every server had lost stopped its region's readers

**Found by** an independent test of the controller's fixes, run by a model.

**How it showed** The controller was down while an attack began. That slot was lost on every disk, and `ledger recover` was run. No output got a later verdict of that region, and no trouble was listed. Reading the code showed the same in `watch`, `history`, the page's history, and any stream whose cursor lay before the slot.

**Cause** A server answered 503 both for a verdict that another may have and for one that none has. So a reader could only ask again.

**Fix** Once every member has been heard to lack the slot, a page of the history says how many verdicts are `lost`, and goes on after them. The controller and `watch` log that, `history` prints the rest and exits 2, and the page says it. A cursor that leads into the slot is refused as `bad-cursor`, so its reader starts from the open attacks. While no server gives the controller a history that it needs, that is its trouble.

**What did not work** I weighed skipping in the reader after some time, or once each server that it knows has refused. Either would drop a verdict that a member which is down still has.

**Cost** `lost` is a new field. A reader of 0.4.0 takes such a page for a gap, and waits as before. With a member down since the servers' start, readers wait until it is back or removed.

**Test** `verdicts_that_every_server_has_lost_hold_up_no_later_one_and_no_hold`, `warns_of_a_verdict_that_every_server_has_lost_and_goes_on`, the page's `shows the verdicts on both sides of those that every server has lost`, and with real servers `a_slot_that_every_server_loses_stops_no_start_no_backup_and_no_paging`.

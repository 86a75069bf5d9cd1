# An order exited 0 while nothing could carry it out

**Found by** an independent test, run by a model.

**How it showed** With the only controller or speaker dead, `divert` and `release` exited 0.

**Cause** Only refusals were looked at.

**Fix** They exit 3 if every output that takes routes is down. A dead controller shows no session.

**What did not work** Nothing else was tried.

**Cost** A controller counts as up for 5 s after its last report, so at first those seconds still exited 0. The command now waits, for up to 5 s, for a report that is later than its order.

**Test** `an_order_is_not_carried_out_by_a_dead_controller_or_speaker`.

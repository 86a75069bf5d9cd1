# An order exited 0 while nothing could carry it out

**Found by** an independent test, run by a model.

**How it showed** With the only controller or speaker dead, `divert` and `release` exited 0.

**Cause** Only refusals were looked at.

**Fix** They exit 3 if every output that takes routes is down. A dead controller shows no session.

**What did not work** A controller counts as up for 5 s after its last report. For a while the command exited 3 within those seconds too, if no later report came. Three outside checks stop the controller, give an order and start it again, as a script for 0.6.0 may, and all three then failed at the order.

**Cost** An order within 5 s of the only controller's death exits 0. The command still waits for a report, shows the controller as down, and warns.

**Test** `an_order_is_not_carried_out_by_a_dead_controller_or_speaker`, `an_order_fails_a_script_only_if_its_controller_was_down_before_and_after`.

# A rebooted or deaf router kept its session

**Found by** an independent test, run by a model.

**How it showed** Routes read `announced` at a router that had offered a hold time of 0 and rebooted, and at one that had stopped reading.

**Cause** Nothing was sent to the first. The kernel's buffer hid the second from the send timer.

**Fix** The socket has TCP keepalive and a user timeout, both by `hold_time_s`.

**What did not work** Refusing a hold time of 0 was rejected, since it would end working sessions at the upgrade.

**Cost** None.

**Test** `tcp_gives_up_within_the_hold_time_on_a_peer_that_is_gone_or_does_not_read`.

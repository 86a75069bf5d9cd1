# A forgotten connection delayed an alert by ten seconds

**Found by** an independent test with a firewall, run by a model.

**How it showed** After a firewall had dropped a connection, the next alert waited for `timeout_s`.

**Cause** The request went out on a pooled connection. Those are kept for only 4 s, but reminders had used this one.

**Fix** Each event has a connection of its own.

**What did not work** I meant to shorten the pool's idle time, and found it short already. No time is safe.

**Cost** A handshake for each event. Not measured.

**Test** `no_event_is_sent_on_a_connection_that_a_firewall_may_have_forgotten`.

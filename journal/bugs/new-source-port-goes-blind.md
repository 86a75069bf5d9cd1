# IPFIX on a new source port was unread after an outage

**Found by** an independent test of exports, run by a model.

**How it showed** After 8 s of loss and a new port, a flood of 800,000 packets a second went unnamed for up to a minute. 0.4.0 was right.

**Cause** Sessions had been told apart by port. A new port went on with an old session only within 1,024 numbers.

**Fix** It also does if that session has been silent for four times its longest recent pause, and the numbers lie ahead.

**What did not work** A wider window of numbers would join two line cards that export from caches, and started together.

**Cost** Two words for each session.

**Test** `a_process_is_followed_to_a_new_port_after_an_outage`.

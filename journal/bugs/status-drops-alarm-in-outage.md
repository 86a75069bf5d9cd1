# `status` hid an open alarm while two servers hung

**Found by** an independent test of the commands, run by a model.

**How it showed** One server answered with an open alarm, and two hung. `status` said that no server was answering, and exited 3. 0.4.0 was right.

**Cause** The fix for a first server that is cut off waits 2 s for the others. The only answer had lapsed by then.

**Fix** After so long a wait it asks that server again.

**What did not work** That fix was tested with servers that were down or distant, and none that hung.

**Cost** One more request.

**Test** `status_shows_the_alarm_of_a_server_without_a_quorum_while_the_others_hang`.

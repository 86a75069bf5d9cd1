# Two floods on one victim are one attack if its end cannot be recorded between them

**Found by** an independent check of clients' records, run by a model.

**How it showed** A carpet stopped at 64 s, and two of three servers were killed at 68 s, before its end was recorded. It came back at 71 s, with another vector. One attack has both, from 62 to 73 s.

**Cause** Only a majority's word ends an attack, and none is given while a judge sees the flood. When the quorum returned, the one server that remembered the calm saw the second flood.

**Fix** None.

**What did not work** On paper, ending the attack by what one server heard in the outage. Its judges may have been deaf to the cell that carried the flood, and the servers that heard that cell may have lost their memory. A live attack would then get a false end, which is worse than one that is too long. To be safe a majority would have to keep its calm on disk, and here a majority was dead.

**Cost** No flood is lost, and readers were shown the attack as open or unknown throughout. Its record has the pause inside it, and the vectors and the peak of both floods.

**Test** `known_bug_two_floods_are_one_attack_if_the_quorum_is_lost_between_them`.

# A proxy and ten video feeds were named

**Found by.** An independent test, run by a model.

**How it showed.** A proxy's 30,000 short connections a second to two origins were a SYN-ACK attack. Ten steady feeds of one packet length were a UDP attack.

**Cause.** The sources that those shapes need had been lowered for two real floods. Some run of ten SYN-ACKs is always unexplained by chance.

**Fix.** Few sources do for SYN-ACKs only with 30 unexplained samples that are three quarters of the rise. Eight do for UDP of one length only if most goes to one port, as in the real flood.

**Cost.** SYN-ACKs from under eight reflectors need 30 samples, not 10.

**Test.** `a_proxys_short_connections_to_two_origins_are_no_attack` and `ten_video_feeds_that_keep_their_ports_are_no_attack`, in the rig.

**Wrong guess.** We meant to tell feeds by their steady source ports. The real flood's ten bots kept theirs too.

# A download of QUIC from port 80 was named

**Found by.** An independent test, run by a model.

**How it showed.** Twelve caches sent 216,000 full packets a second from port 80 to one host.

**Cause.** Only port 443 counts as QUIC, and UDP of one size to scattered ports needs just six sources.

**Fix.** Full packets from port 80 need the 16 sources that QUIC does. We did not make the port a class of QUIC, since that would hide every flood from it under the ceiling.

**Cost.** Such a flood from 6 to 15 sources is unnamed near or under the ceiling. A download from 16 caches or more is still named.

**Test.** `a_few_caches_that_send_quic_from_port_80_are_no_attack_but_a_botnet_is`, in the rig.

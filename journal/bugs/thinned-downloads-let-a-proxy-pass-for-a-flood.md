# Thinned downloads let a proxy pass for a flood of SYN-ACKs

**Found by.** Playing the rig's tests with [other seeds](../tests-that-passed-by-luck.md).

**How it showed.** A new proxy with 30,000 short connections a second was once a SYN-ACK attack.

**Cause.** Its downloads explain its handshakes, but are thinned to 1 in 16,384, where SYN-ACKs keep their router's rate. At 1 in 1,024, thirty handshakes come with under six samples of downloads, and by chance with none. The loudest router's are not believed either. With eight origins or more, ten unexplained handshakes were enough.

**Fix.** The downloads must fall short of three for each handshake by 10 nats, counted in their own samples.

**Cost.** SYN-ACKs to a host need about 55,000 packets where routers sample finer than 1 in 5,000: 0.6 s at 100,000 a second, and 2.7 s at the floor. With 14 nats, a real flood of that first size missed its test's second. Blocks are as before, since a /24 at its floor would need most of the longest window.

**Test.** `nor_are_those_of_many_new_proxies_to_any_number_of_origins`, in the rig.

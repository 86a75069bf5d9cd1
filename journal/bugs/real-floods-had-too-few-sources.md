# Two real floods had too few sources for a name

**Found by.** An independent test, run by a model.

**How it showed.** Of nine captures (L. F. Haaijer, 2022) at 100,000 packets a second, UDP of one length from ten bots was never named. SYN-ACKs from a few reflectors took 7 to 25 s, or were missed.

**Cause.** The shapes needed 16 and 8 sources.

**Fix.** UDP of one length to a host needs at most 8. SYN-ACKs to a host need only one.

**What failed.** Halving the sources at every rate named a test of one 10 Gbit/s port, since fewer are needed above the ceiling.

**Cost.** A bandwidth test from 8 to 15 clients at once is now named, as one from 16 was.

**Test.** `lab/rig/tests/rig/tracker/onsets.rs`: `udp_of_one_size_from_ten_bots_is_named` and `syn_acks_from_two_reflectors_are_named`.

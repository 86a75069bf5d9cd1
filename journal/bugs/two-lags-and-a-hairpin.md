# A packet between two LAGs, or on a hairpin, counted twice

**Found by** the decoder's author, a model.

**How it showed.** With both directions sampled, such traffic read twice its size.

**Cause.** sFlow does not say on which way a sample was taken. That was worked out from the one interface that all of a port's samples share, and between two LAGs they share two. On a hairpin the way in is the way out.

**Fix.** A port's LAG is read from its LAG counters. A port that has lately sampled on both ways counts every second sample of a packet that turns round.

**What did not work.** Guessing the LAG from the port's samples cannot work. Two members on the way in send the same bytes as one on each way, and the test plays both.

**Cost.** Two LAGs whose members send no LAG counters still counted twice, and so did a port that carries nothing but a hairpin, [until their packet counters were used](lags-and-hairpins-by-counters.md).

**Test.** `a_packet_between_exactly_two_lags_counts_once_if_their_members_name_them` and the one after it, in `crates/flow/tests/all/weights.rs`, and `crates/flow/tests/all/limits.rs` for what is left.

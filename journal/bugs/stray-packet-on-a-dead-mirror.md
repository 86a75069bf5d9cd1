# One stray packet made a dead mirror read calm

**Found by** a review of the code, by a model.

**How it showed.** A port with no mirror session got one IP packet, and its vantage supported clear from then on.

**Cause.** Any IP packet was the proof that a feed works. Switches send multicast, and unicast for unknown addresses, to every port.

**Fix.** `proof.rs` counts only addresses that a router would forward to, and wants 16 packets more than one a second.

**What did not work.** Nothing else was tried.

**Cost.** A link with under one packet a second abstains until it is busier once.

**Test.** `stray_packets_on_a_dead_mirror_vouch_for_nothing` in `crates/collector/tests/reporting.rs`.

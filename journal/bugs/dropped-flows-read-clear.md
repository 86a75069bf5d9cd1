# A collector that dropped cached flows let their region read clear

**Found by** the author of [the fix for long sweeps](long-sweep-cut.md), a model.

**How it showed.** A collector that stayed behind for 10 s, or had over 131,072 of a router's flows waiting, dropped the rest. The router still abstained as `slow`.

**Cause.** A slow router leaves the quorum for clear, since its floods will show in the end. Those in dropped records never do.

**Fix.** For 62 s after a drop the router abstains with `no_samples`, and so stays in the quorum. It also counts as impaired, so its calm ends no attack.

**What did not work.** The decoder takes dropped datagrams for lost, but remembers that only until the second datagram of the next sweep. And it never learns of flows that waited too long.

**Cost.** The flows are still dropped. With bounded memory, a collector that gets more than it can count must drop some. The region can then read unknown.

**Test.** `a_cache_whose_flows_are_dropped_stays_in_the_quorum_for_clear` in `crates/collector/tests/reporting.rs`.

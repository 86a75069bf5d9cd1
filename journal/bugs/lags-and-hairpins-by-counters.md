# Two LAGs with no LAG counters, and a port with only a hairpin, still counted twice

**Found by** the author of [the first fix](two-lags-and-a-hairpin.md), a model.

**How it showed.** With both directions sampled, such traffic read twice its size.

**Cause.** Such a port's samples fit either way. It had been argued that nothing else tells, but nearly every agent also sends each port's counts of packets in and out.

**Fix.** `sflow/sides.rs` holds a port's samples against both counts, over at least 15 s and 400 samples, and believes what two such windows in a row show. Samples that match their sum were taken both ways. Between two LAGs, the direction whose samples match the count of packets in is the way in. A sample that is known to leave only by that is left out only if another port is known to take it on the way in.

**What did not work.** One window was believed at first. An independent test, run by a model, began a flood a second before a poll: the samples had it and the counters did not, so a member seemed to sample on the way out, and the attack ended. The rest is on paper. A LAG hashes each flow to one member, so a flow that shows at two ports could link them. But some LAGs spray by packet or by load, and their traffic would be halved. And a member whose counters do not tell must not pass for the way in, or a router that samples only what leaves would lose the other members' samples.

**Cost.** It takes three polls, so such traffic counts twice for up to a minute and a half after a collector's or the router's start. With no counters, or between two LAGs that carry as much each way to within a quarter, two members of one LAG send the same bytes as one on each side. Those still count twice.

**Test.** The last five tests of `crates/flow/tests/all/weights.rs`, of which two are expected to fail and ask for the second poll, and `crates/flow/tests/all/limits.rs` for what is left.

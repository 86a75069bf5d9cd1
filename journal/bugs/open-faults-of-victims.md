# Faults of victims that are still open

Each has a test in `lab/replay/tests/traps/open.rs` that is expected to fail. They were found by independent tests, run by a model, and by reading. Nothing was built for any of them unless it says so.

| fault | why it stays |
|---|---|
| A flood that is too small for a cold tracker is learned. So is one that begins within 16 s of its routers' move to another collector. | With no history, its samples are those of a standing service, and those must raise nothing. For a move there is a way: the old collector could hand its normals over, through the servers. A twin that keeps the routers names it today. |
| A flood that begins in the 8 s after its routers run out of room, or 21 s with a restart, must be three times their busiest key with no room. Later, a few of under twice its rate are missed. | The same, for [the sketch](restart-of-an-overrun-router.md). A flood that waits for its trial is counted in it, and no bounded memory keeps any number of keys apart. |
| A service of its flood's kind holds the attack open if it had no normal: after a cold start, with no room, or on [a new row](relisted-part-stays-an-attack.md) where it is larger than the flood. | Its samples are those of a flood that has weakened. Ending on a fall would let any attacker end an attack. |
| A thin flood on a host is named some time after the carpet around it has ended. | Hosts are not followed inside a carpet, so its samples start anew. [The last attempt](host-unnamed-as-its-carpet-ends.md) closed the gap for floods that take up to 1.1 s. Holding the carpet open while any host rises would delay most ends in a busy /16. Following the hosts that stand out of a carpet is the next thing to try. |
| Three carpets in one block are named by the prefix around them. A few thin carpets are named by a half first. | [Splitting a name with holes](carpet-named-by-its-half.md) was built, and left small pieces with no name. |
| A carpet of bare ACKs, requests or full segments needs some 300,000 packets a second. | Blocks keep those classes at 1 in 16,384, and the shape needs 192 samples. Keeping ACKs at 1 in 4,096 named the test's carpet, and raised no false attack in two recordings. Replaying those took 9% and 55% more time, in one run each on a busy machine. It was left out, since no calm days were run with it. Thinning less only where the class has risen is the next thing to try. |
| A carpet that weakens to a thin one ends, and begins again seconds later. | What is left needs seconds of samples to stand, and the hold is 2 s. Holding on for fewer samples would let a flood's stragglers delay every end. |
| The /48s of a thin IPv6 carpet can end in mid-flood, and a short, thin carpet has no name. | Each /48 is near its own floor, so chance decides. The short one has too few samples to tell its prefix from a few hundred hosts, and a wrong name diverts bystanders. |
| A thin flood is named up to 2 s after its last samples. | Its longest window is weighed every 1.6 s. Of 52 such floods, 7 were named up to 0.8 s late. Weighing every 200 ms cured all 7, at eight times the work for every young rise. Weighing once when the samples pause still failed the test. Neither was kept. |
| One table for each of many liars can fill a page, and a cache's last sweep can begin a second attack. | See [the first](liars-tables-fill-a-page.md). The second is not traced. |
| An NTP flood with a twelfth of short packets is also `udp`. | [The limit is a ninth](ntp-also-named-udp.md), which a router's few samples pass by chance. |
| A service that starts with a hostile shape, or above the ceiling, is named. | The test's service and a GRE flood from 200 sources are the same samples. No rule can name one and not the other. |
| A flood of the usual mix that fills no links has no name. | It is the same samples as a crowd. |
| A flood of full segments takes half a second. | It takes 128 samples to rule out an uploader that pushes once in 64 KB. |
| Where only the judges' sum confirms a flood, no sender withholds its calm. | A lone vantage cannot tell its part of a flood from a forgery or a local surge. If each withheld calm on those, honest routers would make the region unknown for traffic that is no attack. |
| A flood whose samples are all over 2 s late has no name. | It looks like one that is over. Placing the samples nearer would squeeze a backlog into a spike. Its routers vouch for no calm meanwhile. |

A network's own large DNS answers were once named at a cold start in a split cell. 180 such starts in virtual time did not show it again, so it has no test.

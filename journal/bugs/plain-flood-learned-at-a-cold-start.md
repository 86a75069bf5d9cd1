# A link's first normal took in a plain flood

**Found by** the scorer's author, a model.

**How it showed.** A SYN flood with no victim that was there in a vantage's first 3 s read clear for as long as it lasted.

**Cause.** With no alarm open, the first lesson was taken whole.

**Fix.** None stands. One was tried and undone: if SYNs, SYN-ACKs, resets, reflected UDP and ICMP are together over half of the packets, the first normal leaves them out. The link is then a witness.

**What did not work.** Short UDP and fragments are not among them, since games and tunnels can fill a link. A third in place of half was dropped on paper, since health checks and scans can reach that.

**Cost.** A flood of the usual mix, or one that is under half of the packets, is still learned. With no history it is the same counts as a busier link.

**Why it was undone.** An independent test, run by a model, gave eight links a steady 110,000 echo replies a second beside 90,000 other packets, as at a site that runs probes. Their first start raised an attack on whole links, and nothing is learned while that is open, so it never ended. Three seconds of one link cannot tell such a site from a flood. The test for victims still names a plain flood on a host or prefix at a cold start, so the false alarm was the worse bug.

**Test.** `known_bug_a_flood_that_is_most_of_a_cold_links_packets_is_learned`, which is expected to fail.

# A guess shaped a rule

**Found by** an independent tester, on 0.8.0.

**How it showed.** Five floods each got a mined rule that matched none of their packets, read over 90% matched, and so got no `otherwise`:

| export | rule |
|---|---|
| An sFlow header that ends before the ports | `udp from port 0` |
| One that ends before the TCP flags | `tcp none` |
| One that ends among IPv6's extension headers | protocol `44` |
| Cached flows of packets of 300 and 1,100 bytes | lengths around 700 |
| IPFIX's count of layer 2 bytes | a length 14 bytes too long |

The preview of `filter` also took an ICMP flood's first fragments for later ones. [That took a second fix](first-fragments-without-ports.md).

**Cause.** The decoders wrote a zero or a mean for what the export lacked, and nothing told that from a fact.

**Fix.** A sample and its header have a byte of guesses, which fits the sample's padding. A test of a guessed field is unknown, which the miner already counted as a miss in a flood and as a match in the calm. Detection reads no guess bit, so it decides as before. An extension header or 0 in the protocol's place needs no bit.

Two guesses are still trusted. The three fixed rules with a least length, and the rule for bare SYNs, go by a mean, or every NTP flood behind a flow cache would be diverted. And a record of nothing but SYNs counts as one packet sent again and again, which an attacker could make untrue.

**Cost.** No length is mined from records of several packets, which takes in all those of an exporter that scales its counts up, or from elements 23, 231, 312 and 352. A flood that only its length tells from its victim's traffic then gets `otherwise`.

**Tests.** `guesses.rs` in `flow` holds `passes` against a matcher of its own, on random packets, cuts and templates. `rules_that_count_as_enough_drop_the_packets_and_not_just_their_samples` is in `mining`.
The first of those found one more gap in the fix: a cut inside IPv6's fragment header hid a fragment of a protocol with no ports.

**What it broke.** [The rule for bare SYNs](cached-connections-withdrew-the-syn-rule.md), and [a botnet behind flow caches](a-botnets-last-bots-passed-for-a-transfer.md).

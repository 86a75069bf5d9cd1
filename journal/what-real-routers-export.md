# What real routers export, where the standards leave room

**Problem.** An independent test, run by a model, played exports as public captures and other collectors' sources show them. Seven were misread. The worst was the export that the manual recommends for IOS XR: it was read as 1 in 1, so a flood of 2 million packets a second read clear.

**The common cause.** Each decoder took the first thing that fitted, and nothing could contradict it: not the router's own counters, and not the roster.

## Rates

Elements 305 (packets taken in a row) and 309 (sample size) shared one field, of which the first counted. IOS XR writes the population in 305, so the rate was 1,000 over 1,000.

Each of RFC 5477's ways now has its own fields, and so do RFC 7014's. **The highest rate that any way gives counts.** We did not go by element 304, the algorithm, because many exporters leave it out, and a way that is not in use reads 0 or 1 in 1 anyway. Hash-based selection is not read: no router that we know exports it, and its records then have no rate, which supports no clear.

NetFlow 5 has 14 bits. Mode 3 does not exist, so those bits belong to the rate. A rate of 16,384 to 49,151 gives a valid mode, and only the roster can tell: its rate counts if its low 14 bits are the header's.

A collector of 0.7.0 has saved the wrong rate of 1, and baselines to match. When a saved rate of 1 is first announced as higher, its router is learned anew. Otherwise all its traffic would be a flood after the upgrade.

## Counters

An sFlow port was held to its counter only once its samples had matched it, so a rate that was wrong from the start passed. It is now held to it always. A port that may sample only what leaves is held to the smaller of its two counters. IPFIX's elements 318 and 319 are held against the highest rate that any record has had.

| option | why not |
|---|---|
| Scale by the counters | They come every 20 s to 30 minutes, and count what an access list does not sample. A wrong correction would raise false attacks, where abstaining only costs a witness |
| Also abstain if the rate is too *high* | That hides no flood. And a flood's first second is in the samples before it is in the counters |
| Let `overrule` silence the counters | A wrong number in the roster would then read clear |

**Cost.** A port that samples only a part of its traffic, and sends counters, now makes its router abstain.

## The roster

`overrule` is a column of its own. If `sampling_rate` had simply come first, a roster of 0.7.0 that gives a fallback would have hidden a router's back-off, and its second sampler.

`vrfs` counts a flow only if *both* its VRFs are listed. A VPN's packet that leaves for the core has the default table as its way out, and one from the core has it as its way in. Zero never leaves a flow out, or a flood would vanish as soon as a rule dropped it. Flows that are left out still count as records, because a lost datagram holds both kinds, and the others would be scaled up for all of them.

With no `vrfs` every flow counts, as before. Taking only the default table would read clear at every carrier that keeps the Internet in a VRF.

## Tunnels

A template's second address, protocol, ports and flags are the inner header's (RFC 7011, section 8), and so is the later family of a record that fills both. Routers leave out the outer ports, or the outer protocol too. So the choice is made for each record: an element that comes once belongs to the header that can have it. The inner header counts only if both ends are the network's own, as for sampled packets. A segment list's length is not known, so such packets read up to that much too long.

## Directions and forwarding

A direction other than 0 or 1 states none. With `direction = both`, an egress sample with no input port is the second sample of its packet. Without the roster's word it must count: a router that samples only its customers' ports sees a flood only on its way out.

`--forward` sends each source port of a router from a socket of its own. A raw socket could keep the very port, but it gets a copy of all UDP that reaches the host. A transparent bind fails wherever the router's port is also a local one, as 6343 often is.

## What it costs

Instructions for a datagram, by `examples/speed.rs` under cachegrind. The machine was too busy for times.

| | 0.7.0 | at first | and with `spread` inlined again | and keys digested only for long flows |
|---|---|---|---|---|
| sFlow, 7 samples | 5,372 | 5,473 | 5,458 | 5,472 |
| 10 packet sections | 11,246 | 10,834 | 10,642 | 10,889 |
| IPFIX with no cache, 20 records | 30,081 | 31,986 | 31,343 | 26,153 |
| NetFlow 9 from a cache, 20 records | 40,218 | 43,862 | 41,947 | 37,579 |
| NetFlow 5, 30 records | 49,738 | 54,647 | 51,999 | 49,037 |

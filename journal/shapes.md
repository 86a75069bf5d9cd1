# What may excuse a flood's shape

## The problem

A rise is an attack only if it has a hostile shape, and other traffic may explain that shape. An independent test, run by a model, rebuilt real floods from published captures and reports. Five kinds read clear on 0.5.0:

| flood | why it read clear |
|---|---|
| 4 Gbit/s of DNS amplification, with truncated answers among it | Each short answer explained three large packets, at any rate and on any host. |
| 21 Gbit/s of UDP from ten servers | Under 16 sources excused the shape at any rate. |
| Reflectors on two unlisted ports | Each port was "UDP from other ports" to the other. |
| Impossible TCP flags with ACK | They passed for the merged flags of a flow record. |
| A botnet's UDP between random ports | Scattered ports counted only at one length. |

The same test had peers on ports 8000 and 8001 named as a reflection.

These have one cause: an excuse was granted by class of packet, and nobody asked whether one service could send both kinds in those numbers.

## The rule

An excuse must fit in ports, numbers and rate. `crates/rule` holds it, so the claims and the tracker share it.

- **Answers.** A plain answer explains a quarter of a large packet of its own protocol. The first few explain more, since large answers come in a row by chance. A truncated answer explains nothing.
- **A host that had no DNS** is excused only up to 12% of its ceiling, which is 480 Mbit/s. That is what a new resolver at the ceiling of packets gets, if one answer in ten is large. Only the tracker has this, since it needs the host's baseline.
- **Few sources.** The number needed falls with the square of the rate above the ceiling. It stops at what the harmless twin has: one for a test, six for a site's tunnels. It does not fall for downloads, nor for uploads that keep their connections.
- **Ports.** A source port that four sources share is no client's, and explains no other port, unless it lies within 64 of the port that it sends to.
- **Scattered ports.** A media server also gets UDP on thousands of ports, but each call keeps its port. So the shape needs enough samples for calls to have repeated: 134 at the floor, and 540 at the ceiling.
- **Flags.** A sample says whether its flags can be those of several packets.

## Results

Nine captures from L. F. Haaijer's *DDoS Packet Capture Collection* (2022) were played twice at each size, through eight sFlow routers at 1 in 1,024 with f = 1. The datagrams came from an independent generator, and went through the rig.

| named | 0.5.0's rule | claims | tracker |
|---|---|---|---|
| of all 36 | 26 | 34 | 34 |
| captures at 1 million packets a second | 7 of 9 | 9 of 9 | 9 of 9 |
| captures at 100,000 | 6 of 9 | 8 of 9 | 8 of 9 |
| median time, with a miss as infinite | 283 ms | 198 ms | 198 ms |

At 1 in 4,096 the totals were the same. The one miss is 1 Gbit/s of one length from eleven sources to one port. Eleven clients of a bandwidth test send just that. At 10.7 Gbit/s it is named after a second, where the other eight take 0.1 s.

The cost was sought on the same generator's other workloads. Both rules got the same datagrams, on seeds that had not been used:

| | 0.5.0's rule | claims, with the new rule |
|---|---|---|
| caught of 480 floods, on six seeds | 461 | the same 461 |
| false attacks there, and in two runs of harmless events | 0 | 0 |

No host was named later, and a few up to 1.8 s sooner. Carpets were named from 1.1 s sooner to 0.75 s later, with no change in the median. The likeliest cause of the delays is the longer wait before a carpet gets a name ([naming-carpets.md](naming-carpets.md)).

We first tried this comparison on real processes. Both runs were void, since the senders fell 1.5 s behind on a busy machine.

## One classifier

Links and victims each had their own. Amplified DNS began at 1,000 bytes in one and at 1,200 in the other, and NTP at 200 and 315. A reflection that was aimed at port 443 did not count on links at all. A link's axis is now a group of the victims' classes. Stored link baselines keep their meaning, but for the few calm packets between those lengths.

## Wrong guesses

- **"Had no DNS" as a baseline of zero.** A key is followed only after its first samples, and those leave a small baseline. The test is now relative: the answers have grown over 32 times.
- **Refusing every excuse on such a host** would name each resolver that starts or moves. We did not build it.

## What no rule can tell apart

- UDP of 72 to 299 bytes to scattered ports under the ceiling, and a voice gateway.
- Up to 480 Mbit/s of large DNS answers among four times as many plain ones, and a new resolver.
- UDP of one length from a dozen sources near the ceiling, and a bandwidth test.

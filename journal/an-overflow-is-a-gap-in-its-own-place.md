# What a socket loses is a gap in its own place

**Problem.** A collector stood still until its socket overflowed. Steady floods then got sure peaks of 2 to 9 times their size, and hosts were blackholed. With no sound twin, the flood was also parted in two.

**How we knew.** An independent test on real processes, run by a model, showed it. In the rig, a pause with total loss in its later part gives the same, in every format. Below, one collector hears a steady flood of 1.5 million packets a second.

| pause; the socket holds | sFlow | packet sections | NetFlow 9, cache of 1 s | IPFIX, cache of 5 s |
|---|---|---|---|---|
| 2 s; 0.6 s | 3.1 times | 3.0 | 1.1 | 1.0 |
| 15 s; 0.4 s | 1.2, parted | 1.2, parted | 5.2 | 3.1 |
| 15 s; 4 s | 3.4, parted | 3.3, parted | 2.1, parted | 1.2 |
| 35 s; 4 s | 8.9, parted | 6.0 | 6.9, parted | 6.4, parted |

**Causes.** There were three.

1. A sender kept only the *sum* of its heard time since the watermark, and the end of its latest outage. A backlog and the lost time after it became one stretch with one share. The tracker spreads a share evenly, so the backlog's samples were divided by a third of their time, and the lost time counted as heard and calm. That is both the size and the parting.
2. A router was given up after 3 s of silence by the collector's clock, though its datagrams were waiting in the socket. A starved collector is always that far behind.
3. A loss of up to 1.2 s was made up for by the next datagram alone. A full socket loses long runs, so ten samples stood for nine tenths of the time, while the size was taken to rest on all 256. The peak is the highest of many such figures.

**What we did, and what each part gains.** There are 112 scenes: 8 kinds of export, 7 pauses, and 7 patterns of loss in bursts.

| | highest peak | scenes with a parted flood |
|---|---|---|
| Before | 8.9 times | 11 |
| Gaps are kept where they lay (`flow/src/unheard.rs`), and no stretch straddles their edges | 1.39 | 0 |
| And a loss of over 8 datagrams after an unbroken run is a gap, not made up for | 1.15 | 0 |

The second cause cannot show in the rig, whose collectors read a backlog in no time. A router's silence now counts from when its latest datagram was *read*.

On real processes, both collectors stood still for 35 s, or ran for 1 ms in 500 or 3 ms in 1,000. Their sockets overflowed, and each of the twelve floods was one attack of 1.00 to 1.05 times its size.

An sFlow pool goes on growing through a gap. That passed for drops at the router, and scaled up the samples after each gap by half. A test of the weights found it, and the rig did not.

The list of gaps replaced a sum, two special edges and the cache's `heard_since`. A cache now also keeps the coverage of a backlog that an outage follows.

**Options that were dropped, on paper.**

- *One more edge, at the start of the latest outage.* A starved collector has several outages between two polls.
- *An edge at every gap.* A path that loses every second datagram would make hundreds of stretches a second. Gaps of under 250 ms share a stretch, which is as fine as the tracker remembers them.
- *Never making up for a loss.* At 95% of random loss every datagram follows a gap, and its own time can only be guessed from the usual rate, which hides a flood's onset.
- *An effective number of samples in the size,* by Kish's formula. It keeps the peak honest, but leaves a size too low for 20 s, where a gap leaves it exact.
- *The kernel's count of drops* (`SO_RXQ_OVFL`). It does not say whose datagrams were dropped, and sequence numbers do.

**Wrong guess.** We expected caches to be safe, since an outage took all coverage from the time before it. But the watermark had passed the backlog, in one long stretch, before the first datagram showed the outage.

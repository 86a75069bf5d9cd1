# Exports keep their order and their history

The known faults of the decoders had three causes. They knew a sender only by its last few datagrams. A restart made them forget what was usual. And some tests waited for a fixed time or count, when the evidence was already there.

## Overtaken datagrams

When a slow path is replaced by a quick one, new datagrams overtake seconds of old ones. The list of known issues said that sFlow then counted twice. Playing the same fault in every format showed worse.
The figures are peaks, as multiples of the truth, on eight routers in the rig.

| scene | before | after |
|---|---|---|
| IPFIX packets: 10 s of backlog arrive after newer datagrams | 26, and two false attacks | 1.07 |
| IPFIX packets: a delay of 2.2 s ends | 1.95 | 1.10 |
| cached IPFIX, NetFlow 9 and 5: the backlog | one false attack each | none |

In sFlow, one side of the leap passed for a second process. In IPFIX and NetFlow, the old datagrams passed for a clock that had been set back, and were dated as new.
Now each sender remembers the number and the clock's reading on both sides of its last hole. A datagram between them is its own, and says nothing of loss or of the clock.

| step | sFlow's peak behind delays of 0.9 to 3.8 s, five seeds |
|---|---|
| late datagrams are dated into the hole | 1.10 to 1.96 |
| the watermark waits for them, the time that they fill counts as heard, and no weight makes up for a leap | 1.05 to 1.18 |
| no fault | 1.06 to 1.11 |

Dropping the late datagrams would be simpler, but it loses a flood that only they show.

**Wrong guesses.**

- We thought that dating was enough. But samples in time that had been passed as unheard were divided by too little time.
- The late samples then made witnesses of their links, whose reports have the age of the newest traffic. A flood that was over came back as one on whole links. Links now skip such samples.
- Our first bound on making up for a loss was too tight, and left most holes of a full socket as cuts. A test's peak rose to 1.6, because a cut's little share was spread over the samples after it. The bound is now three times as wide, and no stretch straddles a cut. The two were not measured apart.

An attack ends after 2 s of calm, and never changes. So its end is still dated early if its last exports come later than that.

## Restarts

A queue shows only against the quickest datagram, and a hidden cap only against the usual rhythm. Those, and each port's direction, are now a router's *habits*.

| option | result |
|---|---|
| Save them in the collector's file, and trust the monotonic clock | Right after a crash. A collector with a new disk, behind a queue of 3 or 7 s, still recorded its twin's flood again in 5 of 6 runs. |
| After a boot, trust the wall clock, but date nothing by it | Built and removed. It cannot cure those dates, and needs a way to take a wrong lag back. |
| **Send them with the baselines. Across machines, use only wall clocks that a judge has answered** | Chosen. All 27 runs with twins gave one attack with the right dates. |

A judge answers a clock that is up to a second behind, so across machines a lag of under 1.2 s is ignored. A sender that has been up for under two minutes leaves no mark, since its own restart would look like a queue.
The price is that a restart no longer cures an uptime that has stood still. That router now recovers 15 minutes later.

A track that is adopted ignores samples from before its adoption. So an only collector that restarts behind a queue, after the flood's true end, can date that end by its last recorded sight.

## The rest

| fault | cause | cure |
|---|---|---|
| An end was dated late by a sudden delay | It showed only with IPFIX, a delay of 1.1 s, and a clock that was ahead. The delay made the clock look corrected. | A lag that comes while a busy sender pauses is a queue. |
| A hidden cap took 2 s to show | Sixteen windows of 100 ms | Windows of 20 ms run beside those, and show it in 0.5 s. |
| Both directions counted twice for three polls | It took two windows to rule out a flood's first second. | One level window does. |
| An overdue rate ended in a large flood | The median of 16 groups of networks was empty on a narrow link. | Most groups that had traffic must stay level, by network, host or kind. |

By callgrind, the decoders run about 4% more instructions for sFlow, and 2% for cached IPFIX.

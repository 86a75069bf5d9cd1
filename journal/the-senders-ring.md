# The sender's ring, and the tapes of 0.7.0

[The relay](the-relay.md) first ran in the rig, with a ring of fixed slots over any bytes. A daemon needs more of it: a disk that fills or hangs, clocks that are wrong, and the tapes that 0.7.0 leaves behind.

## Slots in one file, or segments

| option | outcome |
|---|---|
| Fixed slots in a mapped file, as first planned | Not built. A hung disk stops whichever thread touches the page, and a full one kills the process with SIGBUS. |
| Slots, written and read by a thread of their own | Not built. Relaying would go on, but no recall would be answered from a bad disk, where 0.7.0 had its tape in memory. A start reads every slot, a new size moves them all, and a calm lone vantage leaves half of each empty. |
| **Segment files of up to 1 MiB, answered from memory** | Chosen. The ring stays pure, and gives its shell chores: write, read or delete one file. The rig does the same chores in a map. |

One ring serves all of a sender's cells, and each segment is of one. So there is one size, and the files of a cell that has left make way like any others. A start reads 64 bytes of each file, and the last file of each earlier boot.

A ring that may fill its disk would crowd out the outbox and the baselines. So it takes at most half of what other files leave. It is synced only while a judge does not answer: otherwise it is a spare, and a sync each second would wear a vantage's flash for nothing.

## Dates

The first plan dated each page by the wall clock. A clock that is mended later would then leave the outage's pages under wrong dates. Pages have monotonic times instead, and each boot of the machine has one origin, which any judge's answer corrects. That also gives a lone vantage true dates, which no server used to tell the time. A boot whose clock nobody bore out keeps its own dates, but is moved back so that it ends before the next begins. Otherwise a later outage could recall its floods as new.

## How far back it reaches

The plan had a message for that. None is needed: a replay reports only the time that it has heard as watched, so the rest stays unwatched.

A message was needed for the opposite. A new owner looks back only to its own start, so nobody asked for the time before any owner ran. A sender now repeats the age of its first page until an owner has acknowledged or recalled that. An owner takes each such time once, and at most 23 hours, so a liar gains one slow replay.

## The tapes

A tape has only the keys that rose. One packet is on it up to four times, for its host and for each block, and each copy was thinned by itself. So for each router, class and moment, only the narrowest key's samples are moved. They keep their weights, through limits under which no class is thinned again. The tape's own baselines are dropped, and the replay waits until the new owner is warm.

## On real processes

Eight routers that sample one packet in 2,048, three servers, an optimised test build, at a load of 100 on 32 cores. Each case ran once. The floods of the outage had 819,200 packets a second.

| case | result |
|---|---|
| From 0.7.0, with a UDP and an ACK flood open throughout. Lone vantages and split cells; servers first, senders first, and one at a time | One attack each in all four runs, with both dates within 0.1 s. Regions read unknown until the senders were upgraded, and never clear. |
| The same, with a SYN flood and an NTP carpet on the tapes | Recorded once, with dates within 0.2 s, and peaks of 768,000 to 850,000. |
| Senders upgraded in the outage, and a flood after that | Recorded, at 811,000. |
| Lone vantages that start in an outage with empty disks, and so with no prefix list | All three floods recorded. They held no exports before. |
| A full disk; a file whose opening never returns | All floods recorded, from memory. The hung collector stopped in 1.0 s. |
| A ring of 1 MiB, and an outage of 100 s | The last 50 s were replayed, and the first 50 s listed as unwatched. The folder had 1.3 MiB, in blocks. |

Each of those runs also listed the last 1.5 s before the owners' start as unwatched. The ring lacked the page that was still filling, and the sender said that it had no more. A recall that reaches the ring's end now has that page spooled first.

## Baselines when a cell is split

A forwarding collector had a warm tracker, so a cell kept its baselines when its routers moved. After the switch each such move was a cold start, in the judges or in the collector, and that is how a cell gets new collectors. Now a new owner also takes the deposits that collectors have left with its server, and a collector that hears a whole cell is offered what its judges' owners have saved. A relaying collector deposits only its links. Those must not count as a router's newest baselines, or its tracker would refuse the older ones that have its destinations.

On real processes, a cell of eight routers was split and joined again, and a UDP flood of 82,000 packets a second came 4 s after each move. Before, neither was recorded. Now both are, with dates within 0.3 s.

## Cold links

A link with no normal must not learn a flood, and only a tracker knows the victims. Three ways were weighed. Not learning while any attack is open never ends in a busy region. Sending the victims to the sender does not fit a campaign into a datagram. So a delivery says that its link is cold, the owner counts that link's packets to victims, and its acks name the routers with over a quarter. If all acks of a lesson are lost while a note arrives, the link still learns the flood.

## One budget

Splitting the budget into fixed shares would have cut the copies of link news under heavy loss from about 25 to 8, with 1,000 lone vantages (reckoned). One bucket for both would let repeats keep it half empty. So the relay has its own, at the whole spare rate, and each page of news or runs is charged to it too.

A dead or slow owner first made each sender repeat at its whole budget: overloaded judges in the rig were sent 209,031 pages where forwarding sent 17,253. Now an owner gets no repeats while its pages wait in its queue, or while its judge's notes come and its acks do not. One that has been silent for 10 s gets four sweeps a second, and after a minute none if another keeps up.

The first cure also spared a lossy owner, if another kept up. That owner then heard so little that it held an attack open for 4 s too long.

Sparing a busy owner also showed a false clear. When its samples resumed, the first page had too few to name a flood that had begun meanwhile, and the region read clear for a moment. Blind repeats had hidden that. After a silence, a sender's calm now counts only once its holes are filled, or after 0.4 s.

## What a sender costs

Eight routers and three servers on loopback, once each and side by side, on a very busy machine. 0.7.0 is a release build, and the relay an optimised test build, which counts against it. Each figure is the share of one core that all senders took, and then all servers. The flood adds 1,000 samples a second at each router.

| | calm | in a flood |
|---|---|---|
| Lone vantages with 100 samples a second: 0.7.0 | 9.3%, 13.7% | 13.6%, 16.5% |
| The same, relayed | 10.6%, 16.9% | 12.5%, 17.5% |
| Two collectors with 1,000 for each router: 0.7.0 | 3.6%, 12.3% | 9.0%, 20.5% |
| The same, relayed | 3.7%, 15.6% | 4.9%, 19.7% |

At these rates a sender's cost is its wake-ups, so losing the tracker saves nothing in calm. In the flood, the lone vantages' loopback carried 3.1 MB a second where it had 0.9, exports included.

## Not done

A collector with an empty disk still holds its early exports only in memory, so a restart in the same outage loses them. That time is listed as unwatched. They could go into the ring, but those from before a reboot have no monotonic time to be played at. A collector that hears its whole cell keeps no ring, since that would write to disk all the time for the sake of one crash.

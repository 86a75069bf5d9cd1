# Weighing and placing samples as they arrive

0.3.0 ran one process for each router, gathered its samples into slots of 10 ms, and trusted its datagram numbers. A collector has thousands of routers and
no time to wait, and real routers break most of what that code assumed. We wrote a small agent with each habit (`crates/flow/tests/all/agent.rs`), and played the same
datagrams through the old code and the new. The old code failed 28 of the first 38 tests, a few only because they ask for something new.

| habit | 0.3.0 read | now |
|---|---|---|
| a limit, with drops declared, and a pool that leaves them out or one count on all ports | 0.03 of a 100x flood | within 15%, from 30 ms |
| drops that show only in the pool | 0.03 for a second, then 0.87 | within 15%, from 30 ms |
| datagram numbers that rise by 3 | 3.05 times the truth | within 15% |
| a rate of 0 on the flooded port | 0.26 | within 15% |
| a LAG sampled both ways | 2.05 | within 15% |
| two threads that share a pool | 1.45 | within 15% |
| two processes under one agent | 0.81 | within 15% |
| a router that restarts; datagrams out of order; a quiet router | unknown at times | steady |

15% is the tests' margin for sampling noise. On real processes, with four routers and a 4x SYN flood, the victim was named after 70 to 150 ms for a plain router, a quiet one, one at its
limit, one of eight line cards, and one inside GRE (one run each, on a loaded machine).

## Lumps, with no waiting

A flood's first datagrams look just like a lump: many at once, after a gap. [lumpy-exporters](lumpy-exporters.md) gathered each lump for up to 25 ms. Options, all but the last only argued:

1. **Gather only for senders known to lump.** It needs a timer and a buffer for each, and a sender that is misjudged delays its flood.
2. **Give every datagram of a lump the whole gap.** No delay, but the order is lost, so a burst of 45 ms to one victim lasts a second.
3. **Play the lump out at the usual rate.** The order is kept, but noise leaves a hole or a spike at the end of each gap.
4. **Both: in order up to one deviation below the usual count, over the whole gap up to the most that is usual, and the rest as one burst.** Chosen. Without that
   deviation, lumps 2 s apart left quarter-seconds at 47% of the truth.

An abrupt flood is now smeared back by at most three datagrams, at any of four calm rates. A stall's backlog is the same case as a lump, so the old account of samples owed went.

The router's uptime, which we had written off because pmacct moves it in whole seconds, places a backlog exactly when it is good. It is believed after 3 s of keeping step. The first version
stopped believing after 250 ms of lateness, which made a spike of the rest of a slow backlog; now it asks only that the backlog keep shrinking.

## What a silence means

A lease lasts 1 s, so a sender with gaps near 1 s swapped between clear and unknown. There are two such senders.

- **A quiet router** sends when a datagram is full, so we first took its silence for evidence, as far as the lease needed. That was a wrong answer: a router of 10 samples a second that died, or was cut off by a flood, read calm for 2 s more, and a quieter one for 3, where the promise is 1. Now silence proves nothing, and a router that cannot fill a datagram within a lease abstains steadily, as `slow`. Its floods still count.
- **A router that saves up** tells us nothing in its gap. Stretching its word would have given a steady clear by stamping time that nobody measured, so it abstains, steadily.

The unit test for the second passed while the real processes still swapped 34 times in 20 s. The test's agent had a coarse clock. The live one stamped its datagrams and then held them, so by its uptime
there were no lumps at all. Slowness is now judged by arrival. It takes three lapses in a row with nothing lost, or every stall and spell of heavy loss would cost 30 s of unknown.

## Weights

- **Loss needs two witnesses,** a gap in the datagrams' numbers and one in the port's own, and the pool may overrule both. A port learns of a loss only at its next sample, and heaping
  it there would make a spike after each outage. So it counts only in proportion to the span. With 24 ports and half of the datagrams lost, calm then read 0.67 of the truth, until [the rest was owed](bugs/losses-on-many-ports.md). A flooded port is in every datagram, and reads right.
- **Drops were believed only as far as the pool agreed,** for fear of agents that repeat one count on all ports. But the common pool is just samples times rate. A repeated count shows itself otherwise: it never steps
  back from one sample to the next.
- **Our first fix failed the very case that it was for,** at 0.02 of the flood. The new check of the rate against the pool counted the drops, found too few packets for them, and lowered the rate.
- **A factor learned in a flood outlives it.** With drops counted once a second, calm traffic read up to 11 times too high after the flood. Scaling now stops when the pool says so, or when the samples slow down.
- **Waiting three windows for a shortfall** weighed a flood of 10 s at 27 to 42% on a router limited to 100 samples a second. An up-to-date pool that no other sampler shares is now believed in the datagram that shows it.
- **A port's counter only makes the router abstain.** It is polled too seldom to scale by: the factor would fall on the calm traffic after the flood (argued).

A tunnel is opened only if both ends are the network's own. With the destination alone, anyone could flood a loopback with GRE and write any customer inside. For the same reason a header behind
MPLS labels that passes its checksum is IP, before it is tried as a pseudowire: the source address 8.0.69.0 reads as an Ethernet type and an IPv4 header.

## What outside tests changed

Three of these decisions gave false clears, and were changed: [loss was taken for a habit](bugs/lost-datagrams-made-a-router-sparse.md), [a standing delay for a wrong clock](bugs/delayed-exports-read-clear.md),
and [a cap with no sign for a small rise](bugs/hidden-sample-cap-read-clear.md).

## Still open

None of this has met a hardware router. A LAG member is told from its samples alone, so between exactly two LAGs both directions count. Two ports whose pools happen to run level look like one shared pool,
and hidden drops on them are then undercounted.

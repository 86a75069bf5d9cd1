# Taking in reports cheaply

**Problem.** Three servers should spend at most three times the CPU of one bare `recvmmsg` loop on 10,000 calm vantages
(200,000 datagrams a second in all). The first version spent about four times. The yardstick is
`crates/server/examples/bare_receive.rs`, run during the same drill; it neither authenticates nor learns the sender.

All figures are from a 32-core AMD EPYC VM shared with other work at a load of 20 to 66, over 3 to 5 s of
`floodwatch drill`, with 41 readers and 60 polls a second. The yardstick itself moved between 0.10 and 0.17 core.

## What the profile said

The expected cost was system calls. The two largest entries were single loads in user code: the key lookup (11.5% of
all server CPU) and the vantage's seat (9%, nearly all on one instruction). A judge hears a calm vantage every 150 ms,
so both are always out of cache. SipHash was 2%.

| step, each on top of the last | cores | yardstick |
|---|---|---|
| First version: gather 1 ms, a lock for each report, timers on their own thread | 0.68 | 0.167 |
| One lock for each cell and sweep. Expected to help; alone it did not | 0.71 | 0.160 |
| Look up a batch's keys first, so that the misses overlap | 0.68 | 0.161 |
| Gather 3 ms | 0.56 | 0.162 |
| Timers on the reader's thread, gather 4 ms | 0.50 | 0.142 |
| Touch a batch's seats first | 0.47 | 0.142 |
| No median while the scores are zero; half as many routine notes | 0.38 | 0.117 |

These are single runs, so a step under 10% is within the noise. Huge pages for the heap looked like a gain in one run
and not in the next, and were dropped. The longer gather is the largest step and the only one with a price: by
arithmetic, 1.5 ms on the average alarm and 3 ms on the slowest.

## Result

Alternating runs:

| | first version | now |
|---|---|---|
| calm, cores | 0.54, 0.53 | 0.38, 0.32, 0.38 |
| calm, times the yardstick | 3.6, 4.7 | 3.3, 2.6, 3.2 |
| every region attacked, cores | 0.92 | 0.74 |

So the target is missed, narrowly. Of what is left, 42% is `recvmmsg` itself, 25% is authenticating and judging, and 23%
is the ledger's heartbeats and serving the drill's readers, which the yardstick does not do.

Not tried: `UDP_GRO`, which would flatter the drill, whose senders batch, and do nothing for 10,000 separate machines;
`io_uring`; and a gather that shortens when witnesses start to appear.

## Two rules between the planes

- A reader waits for room when it hands the node a finding, and holds the cell's lock meanwhile, so that findings keep their order.
  The node must therefore never take that lock. The first draft of the relearn command did, and could have deadlocked; it now
  sets a flag.
- The clock is read after the datagrams are. Read before, a pause in between would make fresh reports look like the future.

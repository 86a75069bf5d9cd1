# Reading in long sweeps

**Problem.** The reading thread took half of a calm collector's CPU, and [0.8.0's work on it](what-reading-costs.md) had left a flat profile. The aim was again a whole collector at a quarter of FastNetMon's cost. **The reader is now a fifth to a third cheaper, and the aim is still missed.**

All figures are from a 32-core AMD EPYC VM at a load of 60 to 170, where everything took 1.5 to 2 times as long as on an idle one. Builds had no LTO. Old and new ran at once on the same two cores, and only figures in one row compare.

## The result

| routers; samples a second | the reader, ns a sample: before, after | the whole collector |
|---|---|---|
| 400; 200,000 | 934, 784 | 1,822, 1,690 |
| the same | 764, 568 | 1,537, 1,296 |
| 1,250; 150,000 | 1,265, 978 | 2,251, 2,024 |
| the same | 1,228, 981 | 2,153, 1,964 |
| 1,250; 100,000 | 1,497, 961 | 2,553, 1,873 |

The reader wakes 42 times a second in calm, from 108. In three of the five rows the weigher was 3 to 7% dearer, and in two it was cheaper. Beside FastNetMon 1.2.4, one run each gave 1,682 ns against its 3,365 before, and 1,496 against 2,955 after. The peer's cost moved as much as ours, so that ratio shows no gain: 0.50 and 0.51.

| overload, one run each | datagrams lost: before, after |
|---|---|
| 5 million IPFIX records a second on 4 cores | 2.2%, 0.4% |
| 2 million sFlow samples a second on 3 cores | 7.6%, 5.4% |

In another run of the second, other programs took 0.9 of those three cores, and each reader waited for a core for 0.6 of its time. So these say little about an idle machine, where the full rates were not run. Every run of a quarter of the carrier was void, before and after, since its routers fell behind.

## What each change gained

| change | gain |
|---|---|
| Calm sweeps of 25 ms in place of 9, read by one thread; and link pages that take a router's calm from its last datagram | 11 and 12% of the reader, together |
| A router's state is asked for in three parts, with decoding between them | 10 to 15% of the time in decoding |
| Its link is asked for during the decoding, with the lines that end a block | 2% with 400 routers, and 6% with 2,500 |
| Each part is asked for twice; the next datagram's bytes are asked for | About 2% together |
| Ports and NetFlow's state are asked for likewise; templates left the heap; the kernel finds no address to answer from | Not measured alone. Templates had been 5% of the reader in IPFIX |

Runs side by side differed by 8% for no reason, which hid the three middle rows. So one process drew one of twenty variants for each batch, and timed that. A few minutes then settled differences of 2%.

- **A long run of prefetches does not arrive.** A router's state is 37 lines, and the loads of its last third still missed. Asking earlier changed nothing, and asking in parts did. That the processor ignores requests while its queue is full is *inferred*.
- **Every sweep begins cold.** Even the table of exporters, of 6 kB, missed once for each line. So the gain is in having fewer sweeps.
- **Long sweeps cost no large flood any time,** since [it must outlast a burst](the-wait-for-evidence.md). A weigher that finds a rise wakes the reader at once. Relayed cells, links that rise together, and a router that nears its share keep the 9 ms. The cost is that a thin flood, which gives no such sign, can be read 7 ms later than before.
- **Helpers were woken in calm.** A sweep of 2,500 routers outlasts the 3 ms after which a second reader was called, so all eight took turns at each router's state. The first now has half a sweep's time, unless a lane is crowded or the port is busy.

## What failed

- **Holding a router to its share only after 40 ms,** to make room for the longer sweep. Two tests of overload failed, rightly. Such a router now shortens the sweep.
- **Parking with a timeout of zero** in place of a sleep of zero. It gives the core away, and doubled the wake-ups of a server's reader.
- **Asking for a router's whole state before its tick** was 5% worse, or at best no better.
- **Prefetching into the second cache only** was 15% worse, in one run.
- **Huge pages** for the whole heap gained 4% of the reader and 15% of the weigher, twice. On these machines their first touch takes 9 ms, which loses datagrams as a storm begins.

## What stands in the way

One profile with 400 routers, in shares of the reader:

| | % |
|---|---|
| `recvmmsg`: the kernel's own cache misses for each datagram | 38 |
| Interrupts, other calls and sending | 10 |
| Classes, prefixes, thinning, and the counts for links and customers | 11 |
| Waiting for routers' state, which is 2.3 kB each and nearly all in use | 9 |
| Numbers, clocks, pools and hidden caps | 10 |
| Headers and samples | 5 |
| Link scores | 3 |
| The rest, in pieces of under 2% | 14 |

A bare loop that only receives and counts took 465 ns beside the peer's 2,955, which is 0.16. The reader alone is at about 0.23. A quarter for the whole collector would need a tracker that costs nothing, or a way to receive that needs privileges.

Memory did not change. Of a collector with 2,500 routers, the fingerprints of two minutes' datagrams still take some 45 MB. Half as many bits would take one datagram in 256 for a copy after a router's restart.

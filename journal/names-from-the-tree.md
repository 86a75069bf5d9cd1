# Names from the address tree

## The problem

0.5.0 chose a carpet's name by a greedy descent over 96 addresses, against one baseline for the whole block. Three carpets got the prefix around them, busy neighbours hid a carpet, and a host's flood became its carpet's.
[The test of repeats](naming-carpets.md) cured the wide names only behind a collector that hears the whole cell.

## The design

Plain hierarchical heavy hitters was rejected without a trial: it has no baseline and no trimming, and it names a large carpet as many hosts.

- **Names.** One pass over the binary tree of a block's samples keeps a node if it fits them better than the best names in its halves, less a penalty for each further name. Each prefix must then pass the test of repeats, and the rule on its own addresses.
- **An open carpet holds its samples until they are reviewed.** What stands apart is released to the narrower keys, so it becomes an attack of its own and adds nothing to the carpet.
- **A block learns where its traffic goes, by sixteenths.** All routers share those levels, and they can only lower a baseline. So a liar can at worst bring back the whole block's.

We considered keys for each /28 in place of the sixteenths. That adds a step to each sample of a block, and saved baselines would lack those keys. Neither was measured.

## Measured

Runs of three with a name that was too wide: 8 routers at 1 in 4,096, and floods of 3 s. Each cell gives the old detector with the test of repeats, then the tracker. The tracker gave every victim its own name in every run, but for neighbours that share one.

| campaign | one collector | two | eight lone vantages |
|---|---|---|---|
| 41 /24s, or 41 /48s, at 3 million packets a second each | 0, 0 | 0, 0 | 0, 0 |
| 12 /22s at 1 million | 0, 0 | 0, 0 | 3, **0** |
| 41 /24s at 200,000 | 0, 0 | 2, **0** | 3, **0** |
| 256 hosts at 100,000 | 0, 0 | 0, 0 | 3, **0** |
| 1,250 hosts of a /18 at 140,000 | 0, 0 | 3, **0** | 3, **0** |

Storms through 64 routers and one collector, from datagram to verdict. Time is virtual, so work takes none.

| storm | each under its own name within |
|---|---|
| 500 /24s, 14 billion packets a second | 0.3 s |
| 3,000 hosts, 1 billion | 2 s |
| 10,000 hosts, 1 billion | 3 s |
| 100,000 hosts, 14 billion | Only 52,789 within 5 s. There were 100,000 attacks in the end. We did not trace what set that pace |

## What failed

1. **Reviewing a carpet early, and then counting what was left.** When 40 hosts began as a /16 stopped, their first samples had not repeated yet, and the /16's peak read 3.4 million for 0.6. The tracks now wait a second while the samples surge.
2. **Dissolving a carpet into parts that might reach their floor.** Parts just under it then had no name at all. Only those that surely reach it count now.
3. **Holding a part against a mean that includes it.** A /24 with as much again as its /22 was never three times that mean. An independent test, run by a model, found this and the next.
4. **Sparing the addresses that an open carpet takes.** A /22 that began around an open /24 was named as a /24 and a /23. Such addresses now count for no name.
5. **Giving a part its own baseline only where it begins.** Its track still had the block's, so the carpet ended at once, and began again every 2.5 s.
6. **Letting all of a block's traffic explain a carpet.** A crowd in one /26 excused SYNs to another. Shapes that no service has are now explained only at their own addresses. The others still are by the whole block, or a site whose halves hold different services would be named.

## Bugs that it removes

- Three carpets in a block were named by the prefix around them, and one carpet under two lengths.
- Busy neighbours, or a crowd, hid a carpet.
- A carpet ended in mid-flood when one of its hosts was hit too, took that host's size, or took the vector of a carpet that had just stopped.
- The region read clear between a carpet and a host that outlasted it.
- A thin IPv6 carpet's /48s ended and began again.
- A part that got its own row in mid-flood stayed an attack.

## Still open

- A carpet on a /12 that is under the floor of each /16 has no name. No key is wider than a /16.
- A busy neighbour still hides a carpet in the same sixteenth of a block, and a crowd hides one of a shape that services have.

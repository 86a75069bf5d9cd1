# What following victims costs

A carrier sends 4.8 million samples a second, and hardly any matter. We expected some tens of nanoseconds for each. The first working tracker took
3,200 on a small cell. The figures below are from replays of one region of 1,250 routers and 270,000 samples a second, on a machine that others kept busy, so each
figure is good to a third. They include some 30 ns of the rig.

| change | ns a sample | keys followed |
|---|---|---|
| Gauges that wake a key only near what a shape needs | 1,400 | |
| Batches of 128, so that cache misses overlap; tables refused on their sums before any list is built; a steady rise weighed once a window; downloads thinned 16 to 64 times | 320 to 520 | 54,000, the limit |
| A count of a quarter of the floor, not a sixteenth | 330 | 34,000 |
| A followed key no longer counts in the shared counters | 305 | 5,500 |
| A hash, not a binary search, for the routers with gauges of their own | 250; 165 once warm | 5,500 |

We blamed the low count for the 54,000 keys, and were mostly wrong. Busy blocks kept 4% of the counters above the count (estimated), so 4% of all hosts were picked by collision.

## Structures

| option | why not |
|---|---|
| A table for each router | 170 to 310 ns in a bare loop before any test, and a thin flood is one sample in each |
| One log of all samples, chained by destination | 900 MB for a carrier (estimated), and a liar can flush it |
| A sketch of normals for each router | Its noise adds up over routers, to thirty times what a thin flood needs (estimated) |
| **Shared counters that pick, and a short log for each picked key** | Chosen. It loses the one to three samples before the pick |

Only the chosen one was built in full. A log, unlike counters, lets the test ask afterwards which length or port was commonest, and which part of a block was hit.

The gate that decides when to weigh must be as safe as the rule. One bucket that drains at the whole normal can be drained by a liar's poisoned normal, so the f largest normals
drain only their own routers' buckets.

## Stalls

With 312 of 1,250 routers forging, one key held 90,000 samples and took 26 ms to weigh, and so did each of its three blocks. New floods waited behind that. Now each router's samples are thinned
by its own count, a block is not weighed for one loud host, an unconfirmed flood is only asked whether it has become confirmed, and a poll has a limit on its work. Before the limit, eight such cells
had gone from 3.1 cores to 1.0 with their generator, and their longest step from 90 ms to 21.

## Every bound from the socket to the ledger

Whatever is bounded is charged to the router that caused it. The last column says what was tried at twice the bound.

| bound | size | who pays | tried |
|---|---|---|---|
| A collector's socket | 4 MB for each lane | The routers of that lane, together | No |
| Its time for reading | 500,000 samples a second for a cell, shared evenly, and 7,000 for each router at least | The router, while the collector is behind | `a_routers_share_is_counted_in_samples` |
| Templates, sessions, rates, samplers, ports and long flows | 64 to 4,096 of each | The router: each has its own tables | Not for this |
| Cached flows that wait to be played | Four times a router's share of samples | The router | No |
| Counters that pick keys | 131,072 for each class | Shared. They can only get more keys picked, and a router whose trials run out stops adding to them | `bounds.rs` |
| Keys and their baselines | 16,384 and 32 for each router in common; then an even share, and as many on trial | A router that makes the key busy. An attack is free | `bounds.rs` |
| Kept samples | 8,192 for each router, and an even share of 131,072 | The router, by thinning. Each key still keeps 16 a second | `bounds.rs` |
| Normals | Twice that share | The router | No |
| Weighing | 16,384 samples in a poll, for the longer windows | Shared, in turn. The shortest window goes ahead | `bounds.rs`, in virtual time only |
| Pages | The sender's budget | The least busy router of each claim | The outbox's tests |
| A page's list of unheard routers | 32 runs | Pages take turns | `silence.rs` |
| A judge's words, and its list of unconfirmed floods | 16,384 for each sender and an even share; 16 | The least burdened router that shows it | `crates/judge/tests/ends.rs` |
| A judge's repeats of unrecorded floods | 64 in a tick, and each twice a second at least | Nobody: liars cannot confirm one | `crates/judge/tests/ends.rs` |
| Floods that wait for the ledger | 16,384 victims in a region | Likewise | Not for this |

## The judge

With 1,000 lone liars each page had all senders of its key weighed again, which took 7 cores. Now a key is weighed at once only while it may be about to be confirmed, and otherwise five times a second.
In a profile of that case no part of it now has over 3%.

## What is left

Most of the rest is cache misses on the counters and the logs, in a virtual machine with small pages. Coarse sampling costs more for each sample, up to 900 ns at 1 in 16,000, since nothing can be thinned; but it brings
few samples. The first 20 s cost three times as much as later ones, because every busy key is new.

## What 0.5.0's fixes cost together

A tracker takes 571 ns a sample, where 0.4.0 took 488: 17% more. Those are the medians of three alternating runs on an idle AMD EPYC, which gave 565 to 605 against 468 to 492.
Each is the mean of the lines that `collector-speed memory` prints, for a dump of `lab/scenarios/routers/liars.toml` that the same commit made. No fix was measured by itself.

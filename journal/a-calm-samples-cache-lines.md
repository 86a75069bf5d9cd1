# A calm sample's cache lines

**Problem.** The aim was a tracker that costs calm traffic several times less, in time and in memory: 100 to 150 ns for a sample. **That was missed.** A warm sample takes a fifth fewer instructions, and the tracker holds a fifth to a quarter less memory. Two changes to weighing were built too, and [held back](#what-was-held-back). This page says what gave that, what failed, and what stands in the way.

**Method.** Recorded sFlow was played to a bare tracker in virtual time, with a poll every 18 ms unless it asked for haste. The machine had four to five runnable threads for each core, and one program's speed swung twofold within a minute. So old and new ran at once on one core, and a time is still good only to about a sixth. Instructions were counted by callgrind, in builds without LTO, and are exact. Memory is the live heap at the end.

| traffic | routers; f | samples a second | floods |
|---|---|---|---|
| one collector | 400; 1 | 200,000 | 4 at the end |
| entrances of a carrier's region | 1,186; 296 | about 270,000 | 9, which the liars hide |
| that region's guards | 64; 16 | about 11,000, all coarse | the same 9 |

## The result

These figures include the two changes that were held back. The warm sample and the memory do not depend on those, since a warm tracker hardly weighs. The cold cost without them was not measured.

| | before | after |
|---|---|---|
| one collector: instructions a sample, in the first 8 s | 2,680 | 1,800 |
| the same, at 60 to 69 s | 1,290 | 1,050 |
| entrances: millions of instructions, in the first 8 s | 7,250 | 5,060 |
| the same, at 40 to 49 s, amid floods | 7,080 | 4,450 |
| guards: work for each sample, in the first 10 s | 154 | 56 |
| live MB: one collector; entrances; guards | 130; 125; 49 | 103; 90; 38 |
| CPU seconds of whole runs, one collector | 16.7; 9.7 | 14.4; 8.2 |
| the same for the entrances, and for the guards, without the last change | 21.7; 4.5 | 19.9; 3.4 |

## What each change gained

Each against the step before.

| change | gain |
|---|---|
| Logs in chunks of 16 samples that pass between keys; a grid's levels side by side; packed samples in the hosts' history; one line of a key for a calm sample; most samples pooled without a row. These were not measured apart | All of the memory. With the later changes, learning takes 24% fewer instructions and counting 19% fewer. But **time changed by only −5 to +2%** |
| Plain counts rule out shapes before their sieves are built, and go before a cold key's gate (held back); a guard's keys get excuses; the table of keys is fetched ahead | Cold time falls by 15% on one collector and on the entrances, and by half on the guards |
| The log's fold and each router's figures are inlined, and tests for thinning are skipped where there was none; hosts' shapes are ruled out too (held back); a negligible surplus is never stored | Cold instructions fall by 12 to 16% |
| A block leaves a lone host's flood to that host's key (held back) | Weighing amid floods on the entrances: 3,770 to 2,180 million instructions. Their whole run: 19.3 to 18.1 s. The guards gain nothing |

- **Guards never had an excuse.** It counts from the samples that are left without the *cell's* f routers, and a /16's guard has 8 routers where f is 16. It now counts from whichever group has most left. So [what an excuse loses](the-cost-of-a-calm-sample.md#excuses) now holds for those keys too.
- **A grid's levels take 264 bytes in place of 640 only on a key's first day.** Afterwards the older peaks take 448 more, which learning does not read. So about two fifths of the gain in memory lasts only for a day.

## What failed

- **Prefetching a dozen steps ahead, amid the work,** was up to twice as fast as gathered prefetches in a bare loop over 16 or 64 MB. In the tracker it was 15% *slower* than the code before. One prefetch of a log's end took a quarter of counting's time. The bare loop does that too at 256 MB: 230 ns a line, against 43 when gathered. So prefetches are still gathered.
- **Huge pages** for the heap gave a quarter on one traffic with that variant, and nothing on another, in one run each. The machine had few to give.
- **The first wrong guess was again that fewer lines and instructions would show as time.** Chunks put a log on more pages, which may have taken the gain back. That is inferred, since the machine has no counters.
- **Counting all hosts of a batch before their blocks** saved a pass, but changed who gets a key when room is short. A test of overrun routers failed, and so did one of a tracker with little time. Both passed again with the old order, and with the plain counts charged as an eighth of a weighing. The two were not tried apart.

## What was held back

`experiments/fewer-shapes` has the plain counts and the lone host. An earlier form passed all 698 of the rig's tests. It lacked the lone host, counted a batch's hosts first, and charged the plain counts in full.

The last form fails `a_range_across_the_middle_of_a_wide_prefix_is_held_against_one_limit` and `a_restart_ends_no_prefix_that_has_only_a_share_of_its_ranges_limit`. One prefix of a range of surges is not under an attack 12 s after the onset, and others are named only after 10 s. The cause was not traced, and that run had other new commits beneath it. The guess is that cheaper weighings rest for less time, which moves the searches that find a range. If so, a range's name depends on the luck of that schedule, and that is the fault to cure first.

## Decisions

With all changes, old and new got the same samples, on fresh seeds, as a cell of 32 entrances and a cell of guards.

| | runs, before and after | other times |
|---|---|---|
| a population of attacks | 144; 144, with the same victims | two came 91 and 188 ms sooner, and two moved by under 10 ms |
| harmless events | 0; 0, and as many unconfirmed floods | |
| six cold starts with 48 floods | 43; 43, with the same victims | three carpets came 36 to 54 ms later, and one host 56 ms sooner |

The share of polls without calm differed in a few stretches of 10 s, both ways, by 8% of the polls at most. Vectors, ends and sizes were not compared here, and the new build still counted a batch's hosts first. The harmless events took it 53 s against 49 on the entrances, and 124 against 129 on the guards, on different cores.

## What stands in the way

- **A sample is 0.8 visits and 0.53 log entries, and each has a flat profile.** Counting takes 550 instructions a sample, learning 370, and the hand-over 95. A third of counting's time is prefetches, for about five lines of each followed key: the key, its class's gauges, two for its areas, and its log's end. One line each for key, gauges and log, at the 10 ns of an idle machine, with 40 instructions a visit and 30 to learn an entry, would be about 40 ns. That is the limit, and only a tracker without baselines by router and by area could near it.
- **Counting calm keys without logging them was designed again, and again not built.** A ring for the shard would hold 0.43 samples for each that the logs hold 0.53 of, so it saves little but on coarse samples. Learning would still visit each sample for each of its keys, and look those up again. And no single counter bounds the gauges of loud routers and of areas, whose marks are 2 to 10 samples. So a key's samples could wait only a few at a time. This is argued, not measured.
- **What is left of the entrances' 90 MB** is, by the sizes of its parts: logs 36, surpluses 9, the picker 8, rows 7, keys 7, areas 7, their gauges 5 and the hosts' history 5. A save adds two copies of a snapshot of 10 MB. No part is worth a tenth but the logs, whose 24 bytes a sample would pack to 22.
- **A cold tracker still costs 1.7 times a warm one.** Of the entrances' cold instructions, 80% are weighing, spread over the gate, the evidence and the excuses.
- **A cell of 5,000 routers with a million samples a second outgrows its room.** Its logs stay at 4.5 million samples, where the common room has 3.4 million, so they are thinned. A logged sample is charged 96 bytes and takes about 27. Its 58,000 keys pass the common room of 53,000 too. Whether that is why such collectors have read unknown was not traced.
- **A crowd on one /24 is the dearest harmless traffic.** With a few thousand samples a second at each guard, weighing took 100 to 200 µs a sample for 15 s, before and after. Two thirds of it divides the block into carpets that the crowd's own data then explains. A key's rest is capped at 25 ms, so nothing bounds that share of a core.

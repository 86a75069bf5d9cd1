# The cost of a calm sample

**Problem.** A warm tracker took some 600 ns for a calm sample, a cold one 2,300, and the aim was 100. The plan was to replace each key's log by counters and one ring for each shard. That was not built. This page says why, and what was.

**Method.** Recorded sFlow was played to a bare tracker in virtual time, with a poll every 10 ms, and only the tracker's CPU time was counted. Old and new ran side by side. The machine had three to four runnable threads for each core, so a time is good to about a third. *Work* is the tracker's own count of samples looked at, and is exact. Instructions were counted by callgrind.

| traffic | routers; f | samples a second | log entries for each sample |
|---|---|---|---|
| one collector | 400; 1 | 200,000 | 0.53 |
| carrier | 1,186; 296 | 270,000 | 0.28 |
| small | 32; 8 | 11,000 | 0.56 |
| sparse | 2,500; 625 | 24,000 | 1.7 |

## The result

In ns a sample, over three runs, with the work in brackets.

| | 0–10 s | 10–20 s | 20–30 s | 60–70 s | MB at the end |
|---|---|---|---|---|---|
| one collector, before | 2,260–2,430 (37) | 1,510–1,720 (21) | 850–1,030 (2.8) | 440–770 (1.7) | 140 |
| after | 380–540 (3.8) | 460–680 (3.7) | 390–590 (2.2) | 250–300 (0.8) | 135 |
| carrier, before | 780–940 (11) | 1,540–1,780 (21) | 510–750 (3.4) | 330–380 (0.6) | 138 |
| after | 570–680 (6.2) | 1,090–1,410 (13) | 290–430 (1.6) | 210–250 (0.4) | 132 |
| small, before | 1,910–2,030 (40) | 2,750–2,900 (55) | 900–1,030 (4.5) | 560–660 (1.5) | 22 |
| after | 670–820 (7.9) | 1,110–1,370 (13) | 650–850 (6.8) | 290–360 (1.1) | 22 |
| sparse, before | 2,560–2,650 (23) | 5,800–8,930 (61) | 2,550–3,770 (11) | 2,230–2,960 (4.1) | 114 |
| after | 1,990–2,610 (18) | 5,300–7,000 (61) | 1,540–2,860 (10) | 1,110–1,620 (2.7) | 105 |

A warm sample costs about half of what it did, and still 1,430 instructions. The same traffic in IPv6 costs 1.3 times as much, since a /48 has three grids and its log keeps each sample's network. Among a million listed /24s it costs 0.7 times as much, since it then has no /20s or /16s.

## What each change gained

On the first traffic, each against the step before, in one run.

| change | gain |
|---|---|
| Keys side by side, with their hot fields in two lines, one line of gauges for each class, and one ring for hosts that are not followed | a tenth |
| Prefetches gathered, and issued in a run | counting's share of the time fell from 57 to 49% |
| Learning by chains in place of sorts, a gain for each router in place of each sample, settled keys every 13 s in place of 6, and counting in plain loops | 380 to 260 ns. Learning fell from 36 to 22% of the time |
| The gate allows for a block's finer samples, and skips classes that have not risen. Only the /16 of such a block takes thinned samples | warm work 1.4 to 0.8 |
| Excuses for cold keys | cold work 37 to 3.8 |
| A thin stale rise in a large cell is searched once a second | a quarter of the carrier's first 20 s |
| A rise has memory only while there is one, and long logs learn every 6 s | 5% of the memory |

- **Prefetches did not overlap.** The first wrong guess was that fewer lines would do. A bare loop over 256 MB takes 19 ns for each miss, yet each of the tracker's prefetches took over 100. They stood a hundred instructions and several branches apart. That a page walk holds up what follows is inferred, since the machine has no counters. Huge pages changed nothing.
- **The second wrong guess was that misses were most of it.** A sample still took 2,650 instructions, of which learning had 1,250.
- **Some calm blocks were logged finely for good.** The gate held their finer samples against the usual baseline, so they always passed, and the noise of 400 routers' rows asked for finer samples again. Meanwhile every sample of the shard visited all of its blocks.

## Excuses

Holding a cold block against its own last rate [was rejected](the-cost-of-a-cold-tracker.md#what-was-not-taken), since a cold flood need not double its class, and a liar can swell that rate. An excuse is instead the rate that the rule itself would still find explained, or under the ceiling, in every shape of the class. It counts from the trimmed samples, and is at most four times those.

What is lost: a liar that claims an excuse and then stops, or one lucky sample of kin, keeps a flood of under twice its class's rate unweighed until the excuse lapses or the key is warm. A warm key would not name that flood at all.

| tried | cold work, 0–10 s |
|---|---|
| after the weighing, for all classes, holding for twice its length | 9.1 |
| before it, only for the classes that lack one, holding for four times its length | 8.1 |
| and a class that fails no longer puts off the renewal of the others | **3.8** |
| and thin classes too, allowing for the f routers that are left out | 3.9; on the carrier 8.3 against 6.4. Dropped |

With a large f the trimmed count is small or zero, so few keys get one. A mark that grows with the baseline, against batches of samples, changed no work and was dropped too.

## Decisions

On a population of 80 floods in warm cells, 78 were named before and after, with the same victims and within 0.2 s of each other. That run had the first form of the excuses.

In six cold starts with 72 floods of 0.9 s, 27 runs began, with the same victims before and after. **But 3 of the 21 carpets were named later, by 0.23, 0.28 and 1.19 s.** Builds without excuses give the old times. In the worst case the gauges filled at once, and the /24 passed the rule after 110 ms, but was then put off thousands of times. It seems to have waited for a cold block around it, which had left a wider prefix undecided. Such a block used to have a stale rise, and was not asked out of turn. [The cause](what-a-campaign-lost.md#a-cold-block-took-its-own-handshakes-for-a-carpet) has since been cured.

## Why logs stayed

This is argued, not measured.

- An append is one miss, which can be fetched ahead. A ring with links makes each sample a miss that depends on the last, whenever a key is weighed, and calm /16s pass their gauges once a second.
- Baselines are by router, and each router's part of a shared level is capped. Counters for that are a miss for each sample, in a table larger than the logs. A round of learning visits each row once, in order, and takes about a quarter of the time.
- A ring that is staged by groups of keys would spare about a third of counting's misses, by a count of lines. The gauges, the picker and the table of keys would remain.

## What is left

- **100 ns is missed,** by about twice on a quiet core. A real collector's weigher wakes with cold caches, and took about twice what the bare tracker does.
- **Memory hardly fell.** Of a warm carrier's 120 MB, logs had 43, areas 15 with three levels in four at zero, keys 9, the picker 8, the hosts' ring 8, surpluses 8 and gauges 7.
- **A sparse sample stays dear.** It is never thinned, so it goes into three times as many logs.
- **Large cells peak as they turn warm,** for about 4 s. In a mean of 3 s, one sample makes a router loud, so the shared gauges drain nothing.
- **A million busy hosts** leave 80,000 keys. Three large floods among them were named in 80 to 90 ms, but memory was at 965 MB after 90 s, and growing by 3 MB a second. Tables of negligible surpluses were the guess, but without those it had 742 MB after 40 s against 748. The cause is not known.

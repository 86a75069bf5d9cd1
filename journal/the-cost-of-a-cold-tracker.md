# The cost of a cold tracker

**Problem.** For its first 40 s, a tracker cost four times as much as later. Owners of relayed samples run in servers, and start cold at an upgrade.

**Method.** Recorded sFlow was decoded and played to bare trackers in virtual time, and only their own CPU time was counted. Each variant got the same datagrams. The machine was busy, so times are good to about a fifth. *Work* is the tracker's own count of samples looked at, and is exact.

| traffic | routers in a cell; f | samples a second, about | floods |
|---|---|---|---|
| carrier | 1,186, and a cell of guards; 296 | 280,000 | 12 |
| small cells | 32 in each of 8, with guards; 8 | 100,000 | 100, and 20 harmless events |
| sparse | 2,500 in each of 2; 625 | 40,000 | none |

**The cause was not the one expected.** The guess was that cold blocks have all risen, and so are tried for floods. But a block with f samples or fewer was already passed over. 87% of the rule's time, cold or young, went into weighings that also search for *unconfirmed* floods, which trust every router. On a cold block that search can find only what outgrows a presumed service, and no calm /24 is near that.

## What each change gains

On the carrier, in ns a sample, with the work in brackets. The floods are included.

| | 0–5 s | 10–15 s | 20–25 s | 30–35 s | 45–50 s |
|---|---|---|---|---|---|
| before | 2,180 (31) | 2,860 (39) | 1,680 (26) | 1,670 (17) | 770 (4.9) |
| quiet areas alone | 2,690 (31) | 2,720 (39) | 1,120 (18) | 1,470 (12) | 700 (3.0) |
| totals by group alone | 1,100 (17) | 1,880 (26) | 1,500 (21) | 1,760 (17) | 800 (4.0) |
| all gates | 1,500 (17) | 1,570 (26) | 990 (13) | 1,270 (12) | 570 (2.2) |
| all, but presuming nothing | (29) | (36) | (13) | (12) | (2.2) |

- **Quiet areas.** A full gauge of a block's quiet areas used to void the whole block's baseline. Now one quiet prefix must have as many samples as the least exacting shape needs, and three times the doubt.
- **Totals by group.** With f samples or fewer, a class is weighed only in a search for unconfirmed floods, and on a cold block only above the presumed rate. A guard whose routers have no samples is not weighed at all, so a faster window for guards was not needed.
- **A source port** is tried only if it has the 20 samples that its shape needs. It was not measured alone. Such shapes had taken a sixth of the cold rule's time.
- **Votes that trimming must erase** are not tallied, and lists are sized at once. That saves 2.7% of the instructions of the first 15 s, decoding included.
- **Learning sorts plain numbers,** in place of a hash table. That saves 22% of learning on the carrier, and 14% on sparse traffic, by its share of a profile against decoding.

| work for each sample, before and after | 0–15 s | 15–20 s | 20–45 s |
|---|---|---|---|
| small cells | 67, 61 | 50, 32 | 31, 11 |
| sparse | 88, 28 | 217, 131 | 55, 9 |

Side by side on a quieter machine, twice, against 0.7.0. The new build has other changes of the rule too:

| ns a sample | 0–15 s | 15–20 s | 20–40 s | 40–60 s |
|---|---|---|---|---|
| 0.7.0 | 2,110; 2,000 | 2,330; 1,950 | 1,450; 1,480 | 790; 800 |
| now | 1,180; 1,160 | 1,660; 1,620 | 1,340; 1,260 | 590; 650 |

**Decisions.** All 13 runs of the carrier and all 95 of the small cells are the same in victim, vectors, dates and peak. Cheaper weighings rest for less time, so the search comes at other moments: three unconfirmed floods were first listed at other times, and one small cell doubted for 2 s more.

## What was not taken

**Holding a cold block against its own last rates** made cold weighing three times cheaper in a trial, but passes too little by construction. A cold flood is named by its size, and need not double its class. A liar can also swell the rates that it is held against. Either flood would wait up to 2 s for the next full look. The gates above pass everything that the rule could find in a cold block.

## What is left

The aim was 1.5 times the warm cost. A cold carrier still costs twice as much, and more as it turns warm, since its /16s and /20s have over f samples and are weighed for doubts. Small cells gain little until they are warm, since nearly every block has over f samples.

Sparse traffic is dear at any age: 2.6 to 3.5 µs a sample when warm, half of it in learning, since coarse samples are never thinned and each key has few. For about 5 s after its routers turn warm it takes 15 µs, mostly in dividing blocks into carpets that then fail the rule. [The next step](the-cost-of-a-calm-sample.md) halved the first, and traced the second.

# Tests that passed by luck

**Problem.** [Other dice](the-test-of-equal-records.md#why-the-daemons-keep-their-own-dice) once failed seven of the rig's tests, and the old dice were kept. `RIG_DRAW=N` now gives every scene another seed. We played those tests and one more on 24 draws, and traced each failure.

| test | failed, of 24 | cause | now |
|---|---|---|---|
| A range across the middle of a wide prefix | 24 | [It had to pass its block's limit](bugs/a-range-had-to-pass-its-blocks-limit.md) | 0 of 8 |
| Liars make no part of a carpet an attack | 21 | Below | Open |
| Liars that claim downloads hide no short carpet | 15 | [No last look, and thinning](bugs/the-last-samples-of-a-short-flood-were-never-weighed.md) | 0 of 8 |
| A carpet that walks comes to stay named | 14 | [It waited for six ends](bugs/a-narrow-walk-waited-for-six-ends.md) | 5 of 12, so it is still open |
| No name if a side has under half of its limit | 8 | The test, below | 0 of 9 |
| No attack beside more decoys than there is room for | 3 | The test, below | 0 of 12 |
| A thin carpet that stops walking narrows | 3 | Not traced. The wide name ends 2 to 4 s late | Open |
| A proxy's short connections | 0 | [Thinned downloads](bugs/thinned-downloads-let-a-proxy-pass-for-a-flood.md). It took more proxies to show | 0 of 8 |

## Two tests were wrong

- **The hub of GRE** began at exactly 5 s. Traffic that is picked within a tracker's first 5 s is taken to have been there, and later traffic is a rise. GRE from 200 sources that rises is a flood, so the name was right whenever the key was picked a moment late. The hub now begins at 4 s.
- **The side with 80% of its floor** is a real flood of SYNs, and a floor has a margin of only two deviations. Some window passes by luck. The test now gives SYNs 60%, and holds the old shares against a ceiling, where a name would be false.

## A part that liars make loud

Ten liars flood a part of a carpet that 14 honest routers carry. The trimming then takes the liars from that part, and ten honest routers from each other part. So the part has its samples first, and is named up to 0.7 s before the whole. It is truly flooded, and the whole is named too.

We built no fix. In that moment, ten routers or fewer show the rest of the carpet. The same samples come from a real flood on the part, beside ten liars who imitate a carpet, and waiting for those would let them delay any name. The part could still be ended once the whole has its name.

## A steady QUIC proxy

The backbone in which one was named is not at hand. We played 24 steady QUIC services of 50,000 to 2 million packets a second, at two sampling rates, with and without caches. Three were named each time, all at the first start: those whose clients upload over the ceiling in packets of one size. A cold start names that shape from the ceiling, since it would otherwise learn a flood of it. We left that.

## What the fixes cost

Each pair is `rig evaluate` with seed 913377, on a busy machine.

| scenario | | caught | median | unknown | false | collectors' CPU | servers' CPU |
|---|---|---|---|---|---|---|---|
| `steady.toml` | before | 56 of 56 | 210 ms | 0% | 0 | 81 s | 18 s |
| | after | 56 of 56 | 210 ms | 0% | 0 | 89 s | 20 s |
| `calm-trusting.toml` | before | | | 1.07% | 0 | 77 s | 25 s |
| | after | | | 1.07% | 0 | 89 s | 30 s |

An outside generator's mix of 80 floods was replayed to both versions at once. Each named 76, with a median of 285 ms and no innocent address, and the new one took 2% more CPU. Its harmless mix was not played to its end.

In the table, the servers' work has hardly changed, and their time rose as much as the collectors'. So the rise is probably the machine's load. Nearly all of the unknown is one stretch of 12 minutes with too few calm links, which both versions have. It misses the aim of 0.5%.

# An overload that fed itself, and the false attacks after it

## How it showed

In [the runs on separate machines](growth-with-collectors-and-zones.md), a collector with one cell of 5,000 routers and a million samples a second had two states. It took 1.5 cores and lost nothing, or it took 2.8, thinned a quarter of its samples for good, read unknown and named floods seconds late. 32 of 50 starts fell into the second state, and 18 of those named innocent hosts and blocks. The one innocent of [the sFlow storm](what-the-speed-work-gained.md) was probably the same.

The same generator was then put in front of an `Owner` in virtual time, where each turn lasted as long as its computation, or a fixed time. That gave the same innocent addresses for the same seed.

## Why it stayed overloaded

A gauge drained by the tracker's clock, which moves once in a turn. A turn of 400 ms therefore put 400 ms of calm samples into each bucket at one instant, and every busy key rose. Weighing those made the next turn as long. A gauge now fills at its sample's own time.

| work in 4 s, in samples looked at | before | after |
|---|---|---|
| turns of 20 ms | 7 to 10 million | 5 to 8 million |
| turns of 400 ms | 22 to 27 million | 3 to 4 million |

The lumps had hidden a gauge that passed too little. With half of the absent routers' baselines, it could drain as fast as a flood filled it, and one test lost its flood. It now has a quarter of them.

## Why it named innocents

A key's pool is in samples a second, so that no liar can swell it by its weights. It was learned from thinned samples, and thinning ends at once. The scene is a first start, with turns of 1.8 s from 12 to 38 s, which thin up to fifty times. The table counts false attacks on three seeds.

| change, each with those above | false attacks |
|---|---|
| none | 170 runs |
| scale the pool by the weights of the window's own samples, and not by `refinement`, which lags by a second | 109 runs |
| the same for blocks that log finely; learn lengths in the pool's unit; scale the doubt | over 50 victims |
| count a baseline as the few samples that it is made of (`coarseness`) | 3 victims |
| take a part's share of its block at the samples' own weight; pool at the finer of the present and the learned weight | none |

I first took the lag for the whole cause. Most of the rest was noise: a baseline of five heavy samples is often a third of the truth. The mean density hardly shows a few seconds of heavy samples, and the mean weight does.

A plainer scene, of 200 steady hosts behind 400 routers that are thinned for their first 40 s, still has a bug:

| thinned to one in | 5 | 10 | 30 |
|---|---|---|---|
| false runs before | 86 | 340 | 400 |
| after | 0 | 0 | **17** |

The baselines of those 17 are about a third of the truth, which is beyond chance. My guess is that such a key is picked late, and that its prior is bounded by a rate that thinned samples cannot reach. That guess was wrong: [the cause](bugs/the-end-of-thinning-named-steady-hosts.md) was a stale weight.

## What the cure broke at first

- A tester found that one liar could set `coarseness`, if it was the only prompt router among flow caches, and so hide every flood. It now takes more than f routers.
- A test found a cold carpet that read clear. Its samples came from a finely sampled port, which was taken for the end of an overload. The window's own weights now count only for routers that were thinned within the baselines' memory. The socket's thinning does not mark its routers so, and has only `coarseness`.

## Rejected

- **Learn nothing while thinned.** A relay's budget can thin for good, and its cell would never be warm.
- **Learn in unthinned samples.** Under lasting thinning, every user of the pool would expect several times too much, and miss floods on busy hosts.
- **Let thinning end slowly.** A baseline's memory is 300 s, so recovering from one in fifty would take 20 minutes.

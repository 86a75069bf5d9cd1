# No size is both right for honest routers and beyond the liars' reach

## The problem

The manual of 0.6.0 said two things of the sure size: liars cannot inflate it, and it reads low only if most of a flood enters through f routers. Its rule broke the first, [by ten times](bugs/liars-inflated-the-sure-size.md). Today's rule breaks each a little. This proof has not yet had an independent check.

## The proof

Let x be the routers' figures, and T(x) their sum without the f largest. A rule may use anything that routers send, but nothing says how a cell's routers share a flood.

1. Take two worlds. In one, nobody lies. In the other, the f loudest routers carry nothing of the flood, and send the same datagrams as in the first, counters included. The true size is the sum of x in the first, and T(x) in the second.
2. A rule gives one answer, S(x), for both. If liars can never make it more than a times the truth, then S(x) ≤ a T(x).
3. T itself is never more than the truth: whichever f routers lie, the others add up to T(x) or more.

So **T is the highest size that liars cannot inflate,** for every x. And a rule that reads an honest flood at S lets liars multiply another flood by S / T.

| honest figures | f | truth | T | today | 0.6.0 | liars' factor today | and in 0.6.0 |
|---|---|---|---|---|---|---|---|
| 10, 10, 10 | 1 | 30 | 20 | 30 | 30 | 1.5 | 1.5 |
| 30, 10 | 1 | 40 | 10 | 20 | 40 | 2 | 4 |
| 10 at each of 40 | 10 | 400 | 300 | 400 | 400 | 1.33 | 1.33 |
| 10 at 24 of 40 | 10 | 240 | 140 | 150 | 240 | 1.07 | 1.71 |
| 10 at 12 of 40 | 10 | 120 | 20 | 30 | 120 | 1.5 | 6 |

The first row shows that no rule keeps both sentences: one router has only a third of that flood, so it must read 30, and it must not pass 20. Each low reading of today is already above T, so raising it gives liars just as much.

## The options

| rule | why not |
|---|---|
| T | It cures the inflation, and lowers every size: an even flood reads a half through two routers, and two thirds through three. The evaluation and independent checks hold `peak_bps` of such floods to 25% |
| The lesser of the sum and 4/3 T | 24 of 40 would read 78%. But liars would add their third to every flood, where today they add a mean router's worth unless it fills most of the cell |
| T as a third figure, for blackholes alone | Liars could no longer get a flood blackholed. But each honest one would need up to twice today's size for that, and runs, the ledger, hubs and the API would gain a field |

None was built. The last would cure the inflation for blackholes, so that stays an open bug. The rule stays, and the manual states both of its errors. A blackhole that only the reported size reaches is still proposed to the operator.

A guard is a special case only if its routers are known to share evenly. Its rule assumes that, and so counts a router that shows nothing as a typical one.

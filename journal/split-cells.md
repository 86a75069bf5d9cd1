# Victims in a cell that is split between collectors

## The problem

A collector sends the rows of its 24 loudest routers, and the judge leaves out f. With a quarter of thousands lying nothing is left, so each collector had to confirm a flood
alone, against all of the cell's liars. Half of a cell took up to 420 ms, and a third often never did.

## Options

| option | why not |
|---|---|
| Send every row | Seven pages a claim or more (estimated) |
| Send quantiles of each figure | Sums can be trimmed that way, but not sources or addresses (argued) |
| Give each collector its share of f | Liars choose where they sit |
| **Each says how many liars it would take to fool it** | Chosen. It costs one number in a finding |

If a flood stands without a collector's d loudest routers, it takes d + 1 liars there to have forged it. If those add up to over f, among collectors with no router in common, one of them is right.
The judge does not know which, so it keeps only what all of them say: the same victim, the shared vectors, the latest start, and the longest hold.

A collector tries three depths at most: enough if all collectors see the flood, two thirds of them, or a third.

## Measured

In virtual time, a cell of 400 with 100 liars who hide a flood of 20 million packets a second names it within 150 ms when split in two, three or four. No placing of 100 forgers that we tried gets more than an
unconfirmed flood. Cells of thousands were not run.

The sizes of the parts are added, where the largest used to be taken. Liars who crowd into one collector can inflate its part.

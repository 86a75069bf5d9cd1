# A collector's threads, and a tracker that keeps up

## The problem

In 0.5.0 the threads that read a collector's sockets also weighed, behind one lock for each cell. With 1 Gpps on 3,000
hosts, which is only 160,000 samples a second, the sockets dropped 17 to 23% of the datagrams by chance, and the region
read unknown for 13 to 21 s. A calm region on the same collectors went blind with it.

## The design

Each cell has two halves with a queue between them. Readers decode, score the links and send the link pages. One thread
for each cell feeds its tracker and sends its runs, so the kernel shares the cores between a storm and its neighbours.
Taking the queue is a swap of two vectors. Receipts, handovers and new prefix lists reach the tracker the same way, so
no reader waits for it. A link page's calm stops at the oldest sample that has not been weighed.

A revision needs all threads to stand still. It first waits for the weighers on a lock of their own, since readers
would queue behind a waiting writer.

These options were argued, and not built:

| option | why not |
|---|---|
| a pool of weighers | a storm's long turn delays whichever cell shares its thread |
| thinning a sample by how long it has waited | after a harmless stall everything is thinned, although one turn could take it all |
| thinning as the queue fills | each turn's first samples are all kept, and its last get huge weights |

So the weigher thins what it takes, evenly over time, and only the routers above a fair share. The first version also
thinned a full queue again and again. Its own test found a router's packets 44% short after four million samples, since
the oldest had been thinned several times over. Each delivery now remembers its factor.

Baselines go to the judges by the questions and answers that already carry the configuration, so they need no port or
credential. A server keeps a deposit while it is the newest for some listed router. That one rule bounds the shelf, drops
a twin's older copy, and makes a replayed deposit harmless.

## That only moved the collapse

No datagram was lost any more, but the tracker named about 100 victims a second: a median of 11.8 s, against 2.4 s in
0.5.0. Each host that passed had its /24, /20 and /16 weighed, in case it was part of a carpet. The queue served the
largest rise first, and a block's rise is the sum of its hosts'. So hosts waited, and their unnamed samples made the
blocks dearer still.

These figures come from one tracker with 1,250 routers, whose clock was advanced by its own CPU time. Each is one run on a
busy machine, and each row adds to the last.

| change | 3,000 hosts | 10,000 hosts |
|---|---|---|
| none | 802 named in 8 s | |
| hosts and blocks wait apart and share the work; a dear block is asked only when its samples have grown | all in 0.79 s | 9,104 in 8 s, and 2,364 in 5 s in another run |
| judge "dear" by the size of the rise, and charge blocks twice as much | | 366 in 4 s |
| a host that has most of its /24's rise asks no block | all in 0.78 s | all in 1.6 s |

The third row was a wrong guess. Blocks still took nine tenths of the weighing, because hosts asked them on the hosts'
own account. However seldom that happened, each unnamed sample went through the address tree three times. Only not asking
helped.

## A cold start in a large cell

| fault | cause | cure |
|---|---|---|
| 0.45 of a core, against 0.03 when warm | every cold block was divided into names, to seek an unconfirmed flood that its totals already ruled out | test the totals first: 0.21 |
| unknown until 27 s | standing GRE raised a doubt, which lasted a whole window of 9.6 s after the baseline had come | a doubt lasts 2 s unless it is renewed: until 19 s |
| a /24 with standing GRE was named, in 4 of 40 runs | 4 s of learning held one sample by chance, and counted as a known rate | for blocks and shapes that services have, test two samples against each other: 0 of 42 |

The last test was kept from hosts. By a hand calculation it would take a flood of 15 samples from about 27 nats to 12,
for as long as the baseline is only 20 s old.

## What is left

- One thread reads a cell, and one weighs it. 500 carpets at 1.7 million samples a second overwhelmed the tracker when
  that was tried, before the last row above.
- With 10,000 open floods a new one takes up to 386 ms. Advancing the floods is then most of the tracker's work.
- A block's weighing has no bound, and the longest poll took 89 ms in that campaign.
- A cell counts as watched up to the tick, and not only up to its routers' watermarks. So 12 s of silence was recorded as
  a gap of 9 s.

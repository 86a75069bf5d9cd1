# An idle tick, and the other last failures of the fold

[The gate](the-switch.md) asks that a tick with no change costs the same with ten times the open attacks. It cost 1.4 to 2.1 times as much.
All figures are from the development build on a busy machine.

## What grew

| cause | cure |
|---|---|
| Each run's size came to each server every second, and was passed on to the others | A budget: see below |
| A judge rewrote its whole outbox five times a second, only to say that its floods went on | It appends, as a collector does |
| Each tick looked through a judge's runs for one of an earlier boot | It looks at the first and the last |

| option for sizes | outcome |
|---|---|
| Leave the pages unread until a reader asks | Each datagram still costs its signature and its relay, so the work stays linear (argued) |
| Take turns within a fixed budget | A flood among 10,000 would get its turn every half minute |
| Record each halving in the ledger at once | The noise of thin floods would stay on disk for good |
| A page every 150 ms, for the runs whose recorded size is furthest off. A size that has halved or doubled does not wait | Chosen. The price is that beyond some 350 floods, most show the ledger's rough size |

## The clock measured the wrong thing

After these cures the rig still gave 1.8 and 3.0 times. Its servers share one thread with the generator and the collectors, which handle ten times
the samples between two steps. We put that down to the caches, since the instructions were nearly the same. The rig now records what the servers are sent, and times them by themselves.

| three servers, in one idle tick | 300 open | 3,000 open | ratio |
|---|---|---|---|
| Instructions beside the collectors, by `lab/rig/count-work.sh` | 839,000 | 888,000 | 1.06 |
| Time beside the collectors, two seeds | 121, 222 µs | 366, 409 µs | 3.0, 1.8 |
| Time by themselves, the same seeds | 92, 83 µs | 95, 105 µs | 1.0, 1.3 |

The three cures were not counted apart. All the work of a steady campaign grows 8.7 times in instructions. By the clock it gave 7.7 to 13 times.
The daemon does one thing that the rig lacks: twice a second it notes each open attack for its chart. While no attack begins or ends, it now reads 700 attacks a second at most, and a chart repeats its last point in between. Otherwise it may take up to a third of a core. This was not counted in instructions.

## Two pulses joined by a move

We had blamed adoption: the new collectors would have no run, and so hear no calm. A trace showed that both had closed their runs in time.
But the new collector had a few samples of the first pulse's thin second vector. It confirmed that vector 2 s into the next pulse, and dated it from those samples.
The fold then made an attack of the gap. It already ignored what a slow owner dates back before an attack's start, but not between two attacks. Now it does both.

## Three seeds of the simulator

| seed | cause | cure |
|---|---|---|
| 9102300 | A restored server's clock was set back. That made a peer's slow clock the middle one, so the time went back and revived a lease | A step back does not count while it is outvoted. Undoing steps forward too broke the test of a machine that is put right after a pause |
| 9104375 | A restarted collector listened for its kept floods only once the ledger handed them back | It adopts them at its start. An outage had also joined such a flood to its victim's next one |
| 625 | A judge was restored before it had ever known the time, and moved its run by the time that it had lost | A machine that knows that it stood still moves no run forward |

## Clocks that are wrong together

A collector that the members had agreed with finds their time a minute behind. Either they have gone wrong, or all were wrong and they have been corrected. The bytes are the same.
A flood that goes on cannot wait, so it takes the members' date. A kept flood that is over now waits up to ten minutes for their time to come back.
A fixed ten minutes failed in the simulator: clocks that were ahead for half a second left a server unknown. So it waits no longer than its own clock had run beside theirs.

## What the fold still reads from outside the ledger

It asks its server whether the cells are calm, for a region's first verdict, and whether links are flooded now. The second keeps a `clear` from coming between a victim's
attack and a flood on whole links that outlasts it. Presuming that from the last heartbeat would open a false attack when a sole judge dies as a flood ends, and heartbeats
that are fresh enough would log several slots a second throughout each large flood (both argued). The ledger stores the fold's output, so servers cannot diverge over either.

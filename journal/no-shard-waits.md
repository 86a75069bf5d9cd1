# No shard waits for another

## The problem

With 100,000 victims at one collector of six cores, 0.8.0 named the last after 10 s or more, where their samples suffice after 2.8 s. Its shards met after each turn, and the weigher then filed and sent their runs alone. So a large flood waited for the slowest shard twice, and two cores stood idle. An outbox sends at most 256 datagrams in a turn, so long turns also limited the rate of new victims.

**The limit.** In `tracker_storm` on a busy machine, the five seconds of that onset took 19 s of CPU and named two thirds of the victims. A third was weighing, a quarter counting, and 28% glibc's allocator. Reading, sending and evidence take another two cores. So naming all takes about 28 s of CPU there, or 7 s on the four cores that are left. 5 s needs cheaper work as well as better scheduling.

## The design

- A busy shard goes on by itself. Each turn leaves it its samples and a copy of the routers' state. It leaves its reports, with the calm that it can vouch for as of those. Without threads, as in simulations, shards are polled in turn as before.
- The crew takes all shards' jobs in turn, a slice at a time, on as many cores as the collector's other threads leave.
- A slice has a fixed bound for weighing, and a shard stops when 128 of its reports wait.
- While new runs wait, an outbox holds thin floods' growth back for up to 5 s.
- The binary allocates with mimalloc, without huge pages.

## What it gained

Three runs of each in turn, on 32 cores without LTO. The storms were shortened to 14 and 5 s and ran side by side, with two cores for each server among the hosts and one among the carpets. In the runs marked *, the host kept the cores waiting for 92 and 149 s in all, against 15 at most in the others.

| | before | after | target |
|---|---|---|---|
| 100,000 hosts: half named, s | 7.1, 6.3, 8.4* | 4.0, 6.5*, 5.1 | |
| The last named, s | 29.6, 29.9, 35.7* | 17.5, 29.8*, 14.2 | 5 |
| All ended, s after the storm | over 15, over 15, 35,140 left open* | 11, over 15*, 11 | 25 |
| Large floods among them: median, ms | 137, 154, 233* | 115, 188*, 114 | |
| The slowest, ms | 336, 262, 401* | 255, 431*, 267 | 200 |
| Datagrams lost | none | none, **4.9%***, none | 0.1% |
| Hosts sized within 25% | 96, 97, 94%* | 96, 88*, 95% | |
| 500 carpets: the last named, ms | 522, 563, 533* | **679, 589*, 716** | 300 |
| The slowest large flood among them, ms | 425, 468, 288* | 177, 306*, 217 | 300 |
| MB in calm: collector, server | 119, 55 | 140, 64 | |

**The hosts' and carpets' targets are missed, and the last carpet is later than before.** The code before is itself three times slower here than 0.8.0's published 10 s. We did not run 0.8.0 beside it, so we cannot say whether that is the machine, the smaller servers, the lack of LTO or a change since.

Only the allocator was timed alone. Three copies of `tracker_storm` with 30,000 victims shared one core, and gave the same digest: glibc took 110 s, mimalloc 101, and 94 with huge pages.

## What failed

These are single runs of real processes on a machine with four busy threads for each core.

| tried | result |
|---|---|
| Huge pages | The first touch of 512 MB took 2.3 s against 0.46, and up to 11 ms for one page. The storm's second second lost 70% of its datagrams, against 14% without. We suspect the hypervisor, so on metal they may still gain |
| A thread for each shard, at a niceness of 5 | 19% of the datagrams were lost while the readers had only 1.2 cores. We suspect that a reader which meets a lock yields its core. With whole cores left free, 3% were lost |
| Weighing in proportion to the samples counted, as before | Each slice was longer than the last, the weigher worked for overdue shards, and its turns took 100 to 250 ms |
| No bound on waiting reports | Once all were named, one turn had 70,000 runs to file. That passed for a stall, whose backlog made the next. Large floods waited up to 2 s in the collector |

**The wrong guess** was that the barrier only cost time. It also kept the shards from outrunning the outbox, and left the readers their cores.

## What stands in the way

- **The last names.** In one run, 89,000 victims were recorded within 11 s and the rest only when the storm had stopped, while the collector used five cores. That is not traced. Open floods may take the time, or blocks' keys the room.
- **A starved collector still loses victims.** With the machine overloaded, the final code lost 6% of the datagrams and never recorded 31,073 hosts of a storm of 10 s. The code before lost 24% and 68,105 of a storm of 14 s, under another load. Loss makes each flood dearer: searching the routers' gaps took 14% of the crew's time.
- **Wide blocks are weighed in vain.** With all the time that it wants, the onset of 30,000 victims takes about 85 s of CPU. Dividing blocks into names took 25 to 58% of the crew's time in real onsets.
- **Carpets.** Their shards now share fewer cores, and weigh less for each sample counted. We did not find which of the two delays the last.
- **The servers** fold about 1,700 victims in 30 ms, but fold, commit, receipt and sending follow each other. That gave 20,000 a second at best.
- **The outbox** takes about 10 µs for each changed run, on one thread, and its file is gathered under its lock.

Open floods and their ends cost what they did: no running sums were added. `explain` still stops a cell's weigher.

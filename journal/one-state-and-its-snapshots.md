# One state and its snapshots

This replaces the third copy of [servers-in-a-campaign](servers-in-a-campaign.md), and the queue of [a-bound-for-the-scribe](a-bound-for-the-scribe.md).

## The problem

Servers filled a core at some 2,000 ends a second. With 20,000 real victims, the API's threads took 36% of a server, the recorder 20%, the node 19% and the scribe 11%. Each of the last three applied every fold.

No collector could name 100,000 hosts fast enough to load the servers. So a patched collector put made-up runs into its real outbox: 100,000 in 3.3 s, each with a second version after 2 s and an end after 17 s. A real flood came every 1.26 s among them. Each server had two cores, and its data on a RAM disk.

| build | all begun after | last end, at best 20 s | real floods: median, worst | a server's cores, memory |
|---|---|---|---|---|
| Before | 40 s | 48 s | 218, 1,338 ms | 1.3 to 1.9, 1,000 MB |
| One state | 19 s | 34 s | 136, 824 ms | 1.2, 1,070 MB |
| And the sampler, and the outbox's file | 21 s | over 30 s | 147, 258 ms | 1.0, 750 MB |
| And one author, with a wider window | 14 s | over 30 s | 165, 530 ms | 1.3, 790 MB |

Each row is one run, on a machine with two to four times as much work as cores, whose host also took time away. The last had the most load, and a run of nearly the same build in a worse minute was as slow as the first row. In the first two rows a run began with 32 witnesses, and later with 16. So only large differences mean anything. In the last row the collector's weighing thread was the limit.

## Where the state lives

| option | outcome |
|---|---|
| The recorder copies its maps of pointers for each list | Some 16 ms on the alarm's path at 100,000 attacks, and a rule for how often (argued) |
| The scribe keeps those maps, from the recorder's differences | A second set of updates, and a second way to build a checkpoint (argued) |
| **Persistent maps** | Chosen. A snapshot is free, so each round gives one, and two of them give their differences. Copying leaves is about a fifth of applying a fold |

We had turned those down, since scattered victims touch most leaves. That holds, but a leaf has 16 entries, so the cost follows the fold and not the state. The library is `imbl`, under the MPL.

The node keeps an outline: which attacks are open, and on which victims. The scribe only encodes a snapshot. Lists now follow the recorder, so a server whose recorder is stuck refuses them after 5 s, where its scribe would have answered.

The recorder's queue of slots had no bound. The node now waits for it beyond 64 MB. That wait has not been provoked in a running server.

## The sampler

It put every open attack together twice a second. It now takes those that differ between two snapshots, those whose sizes have come, the 64 largest, and 350 in turn. A chart repeats its last size. Two costs beside it were larger than expected:

- Every chart was saved as JSON at once, and again as it aged: 5 to 7% of a server. Now 512 a second are.
- For each attack that ended unwatched, the profiles decoded its two verdicts again: 11% in the storm, and a whole core for 20 s after it. They share one decoding now, and of the older ones only a few are looked up.

The API's share fell from 43 to 26% of the profile. What is left walks a short row for each open attack, four times in a sample.

## The servers were mostly waiting

The wrong guess was that CPU set the rate. After those cures the servers took 4,000 victims a second on one of their two cores. A timeline of the profiler's samples, thread by thread, showed why:

1. **The author yielded to itself.** It knew its fold by its last proposal, and had proposed again while the first was being decided. All three then waited 250 ms.
2. **At other times all three folded the same batches.** A judge's heartbeat that came just after the fold counted as a sender that the author does not hear. And on a slow machine a fold took longer than the others would wait, so they made it slower. The wait is now twice the last fold's time, up to 1 s. That is also how long a campaign's bulk can wait if its author dies.
3. **The window was one fold,** so no batch travelled during a commit. It is now two.
4. **A fold waits for the end of a tick,** even with a backlog. The table's last row folded a backlog at once. But a large new flood then never finds its tick unused, which a test showed, and its median rose. That was taken back, and the result was not measured again. By reading, it costs up to a third of the rate.
5. **The collector encoded its whole outbox under the region's lock,** for half a second at 100,000 runs. No new flood could leave meanwhile.
6. **It sent 64 datagrams in a turn** of its weighing thread, which is a sixth of a large cell's budget if a turn takes 25 ms. It now sends up to 256.

The first four went in together, and so did the last two with the sampler. Their gains are not known apart.

A fold, its commit and its application are still one after the other, at some 45 µs for each victim on that machine. That is a ceiling of 22,000 a second. A quarter of the recorder's time is glibc's allocator. On a disk that builds were saturating, the same storm was recorded six times slower, before these cures.

## Memory

With 2,500 short floods a second, a server kept up on about one core, and real floods took 158 ms at most. It grew from 135 to 214 MB over 100,000 of them, and fell to 190 MB afterwards. **That is 0.8 KB for each, and no plateau yet.** By their sizes, the remembered ends and the checkpoints that hold them explain a third. Those stop at 524,288 attacks. A sampling allocator later traced the live heap of a server, among 1,200 short floods a second. After some 60,000 it had 89 MB:

| | MB | its bound |
|---|---|---|
| Open attacks, with their runs and indexes | about 18 | what is open |
| Charts | 13 | 20,000 attacks |
| The remembered ends | 10 | 524,288 attacks, or an hour |
| Recent slots and their verdicts | 9 | 4 MiB of slots |
| The profiles' watches and queues | 9 | 24,000 watches, and 32,768 in each queue |

The rest was in small parts. So most of the early growth is caches that fill to their bounds. Only the remembered ends were seen to follow the number of floods, at about 200 bytes each, and the checkpoints hold them again. The plateau itself has not been reached: that run's one collector was starved from then on, and open attacks piled up.

Remembering fewer would flatten the curve sooner. But a twin that returns after a larger storm would then have its floods recorded twice, so that was not done.

## Hubs and readers

A hub rebuilt its list of open attacks for every slot, and now shares the snapshot. With 10,000 real victims its verdicts came 23 ms after a server's at the median, and 158 ms at worst. It never read unknown, listed all attacks in 0.3 s, and took a seventh of a core. That was not run on the older build.

Verdicts were already turned into JSON once for all streams. Forty readers that list 5,000 new attacks all got the list on four cores of their own, even before these changes. On two cores the attacks were not all named in time, before or after. So the earlier count of 7 to 14 was probably that of a starved machine, which is not proved.

## Faults at the peak

A real collector named 1,000 new hosts a second, with 6,000 open. In one run of the table's last build, every one was right, within 0.85 s, and no region read unknown. Large floods among them took:

| a server is | median | worst of 6 to 8 |
|---|---|---|
| well | 134 ms | 138 ms |
| dead; just restarted | 116; 94 ms | 150; 151 ms |
| stalled; just woken | 131; 104 ms | **241;** 112 ms |

The 241 ms are not traced. A proposer that stalls in mid-slot is waited for three ticks, which would fit.

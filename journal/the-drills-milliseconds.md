# Why the drills were slower with runs, and the two that did not start

**The problem.** The gate asks that no drill be slower than with 0.5.0. The median and p99 were 71 and 74 ms against 70 and 72 on one machine, and 124 and 188 against 117 and 170 across 20 ms.
The two largest drills had never been run, and turned out not to start at all. **The one with 100,000 vantages still fails.**

**Method.** A throwaway patch logged each finding, proposal, sync and slot, and each slow turn of a thread. Most figures are single runs on eight cores of a busy machine,
with a third of the vantages. They show causes, but cannot resolve a millisecond. Few changes were timed apart.

## The log was busy

Across 20 ms a slot takes 22 to 34 ms, and the log decides one at a time. It had 473 slots in 45 s, for 35 attacks. Each judge proposed its own heartbeats, and its own run of
a flood that was already recorded. That run took the slot straight after each alarm, so a flood that came 40 ms later always waited for it.

| change | gain |
|---|---|
| Judges send all batches to the voters, and small folds that begin nothing wait until the log has rested | 228 slots. The later flood took 152 to 175 ms, against 167 to 205 before and 146 to 165 with 0.5.0 |
| A flood that has missed a slot shares the write that stores that slot, as it did before the recorder had a thread | One sync, shown in virtual time |
| A second judge's run no longer takes the tick from an alarm's first victim | Up to 50 ms for the name, shown in virtual time |
| A new witness is sent at once while the budget is hardly used, and a server gathers a collector's news for 0.1 ms, not 1 | A lone flood on one machine took 68 to 70 ms, of which the rule needs 65 |

The rest is a multiple of the last slot's time, so one site hardly notices it. At first it also put off the folds that close runs. An end takes several of those, and a simulated cluster then
healed too late, so they are exempt. About one alarm in ten still meets a routine slot across sites. We did not let an alarm outbid a ballot that its server has promised,
since the others may have voted, and the duel then costs more than the wait (argued).

## A large split cell never read clear

The generator splits a cell of 2,900 routers between two pairs of collectors. Each collector took a whole core, and fell 18 s behind. Its judges dropped the late pages unanswered, so it repeated everything, and never caught up.

| cause | cure | effect |
|---|---|---|
| Ten keys a second rose by chance, with hundreds of excerpts each | [A key needs its share of f samples](forward-once.md) | The cell reads clear |
| With no answer, every excerpt was repeated every 24 ms | At most 16 such repeats a millisecond | Not enough by itself |
| The generator's 20 s of past were an outage to its senders, and took 12 s to play | The past is answered, and lasts until it has reached the clock | The drill starts, and collapses in its first floods |
| Pages overtook each other by over 128 in a server's lanes, and were dropped as replays | A window of 1,984, and at most 2,000 pages of samples a second | 94,000 such drops became 2,000 or fewer |
| A host's flood was sent again for its /24 and its /20 | A large sender leaves a forwarded host out of its blocks | 3 keys in place of 8 to 12 |
| A judge weighed for 5 to 20 ms under the lock that its links need | Trackers have their own lock and threads. Judging links between the regions' turns had not been enough | With the rows above, 42 s of the drill passed on 32 cores, at 73 and 101 ms |

**Our wrong guess** was that the generator alone was slow. Its large collectors now weigh on a second thread, as the daemon does, and each sender has its own monotonic clock.
Both change the measuring tool, and 0.5.0's drill has neither.

## 100,000 vantages

On 32 cores that drill now starts, and then collapses: the generator took 12.5 cores and fell 35 s behind, beside 10.6 for the servers. We went on with a model of an eighth of it.

| change | the model: median; availability |
|---|---|
| Before | 285 ms; 81% |
| Steady samples go every 400 ms. Where over 128 routers may lie, all of a wide key's samples do, which names its victim 0.2 to 0.5 s later | 92 to 121 ms; 98 to 99.6% |
| Pages are parsed by the thread that frees them, since the readers had waited for the allocator and lost up to a sixth | 89 ms; 99.3%, and no loss |

We suspected the 64 regions, 15 servers and 1,000 readers, which the model lacks. With those and only 3,000 routers, the nodes and recorders took 1.9 cores and the streams 1.0, against
2.2 and 0.8 in 0.5.0. Both runs were short of cores, so that is weak evidence, but we left those parts alone. Huge pages gained the servers nothing.
Judging links did cost more, since each report looked up how far its router's samples had come. With one look-up for 32 routers, and no tree of those that lag,
the model's report readers took 0.43 cores against 0.55. That was one run each, of builds with different profiles, and an earlier run of the old code took 0.46.

The model also showed that a thin /20 was never named among 980 routers. Each /24 had to show at over 245 of them, and had about 230. But liars cannot have added all of the parts:
if each router divides one vote among the parts that it shows, those that only liars show have f votes at most. With that bound the carpet is named in about 150 ms.

**The full drill still fails.** Each row is one run on 32 cores, and the changes add up. "Wait" is how long the host kept those cores waiting, so only rows with little of it compare well.

| code | p50 / p99, ms | available | cores: servers; generator | generator's lag | wait |
|---|---|---|---|---|---|
| 0.5.0 | 100 / 121 | | 5.5; 11.2 | 0.1 s | little |
| 0.5.0 on a noisy host, with 72 floods late | 111 / 314 | 99.5% | 5.6; 11.8 | 0.5 s | 249 s |
| The changes above | 215 / 1,392 | 87% | 15.7; 13.7 | 20 s | little |
| One twin, rarer progress and polls | 191 / 1,298 | 90.4% | 15.5; 13.9 | 23 s | 2 s |
| Batched deliveries and look-ups | 141 / 775 | 97.5% | 14.8; 12.3 | 2.6 s | 27 s |
| Baselines added up less often | 261 / 920 | 90.6% | 14.7; 12.3 | 18 s | 157 s |
| Resting rises, idle rises, the weighers' locks | 162 / 1,091 | 96.4% | 14.4; 11.5 | 6.6 s | 202 s |
| Only a wave of witnesses is news | 168 / 1,167 | 96.4% | 15.1; 12.7 | 3.2 s | 28 s |

The last five had 11 to 18 wrong verdicts each; those that we read were attacks that began after their floods. The last two include changes that were not merged, so the merged code itself was never run at full size. Three runs were only for diagnosis:

| change | p50 / p99, ms | available | cores: servers; generator | broken | wait |
|---|---|---|---|---|---|
| Cells are split only above 4,500 routers | 118 / 162 | 99.9% | 7.9; 11.0 | 9 of 512 floods late, by 7 ms at most | 117 s |
| No cell is split | 117 / 151 | 99.9% | 6.4; 10.7 | 5 late, by 7 ms at most | 87 s |
| The usual cells, and the servers' weighers at idle priority | 121 / 1,131 | 95.5% | 13.9; 13.1 | 31 late in place of 265, but 27 wrong verdicts, and late ends | 3 s |

So split cells are the cause: the judges' trackers take 7.0 to 7.6 cores with them, and 0.4 without. The servers' main threads and readers take about 2 each, as in 0.5.0.

| idea | in the model, from single noisy runs | merged |
|---|---|---|
| A judge passes one twin over, and progress goes every 360 ms. The twin takes over after 750 ms, not 250 | 7.3 cores became 5.3 | yes |
| Trackers are polled every 45 ms, and baselines that run out are added up once a second | No gain shown | yes |
| Batched deliveries, meters outside the decoders' locks, cached heads of lanes | 13% of the generator's profile went, but its total stayed at 4.1 cores | yes |
| A page's routers are looked up together | Readers take 0.43 cores, not about 0.5 | yes |
| Only a wave of witnesses is news, old rises rest 100 ms, and the generator sends outside its lock | 38,000 datagrams a second became 24,900, and 6.1 cores 5.3. The median rose from 92 to 102 ms, which may be noise | yes |
| A rise that has named nothing for 2 s goes every 2.4 s, and holds no watermark back | Liars' steady pages fell to about a quarter. The full drill gained nothing, and a flood that spreads slowly can be named 2.4 s later | no: branch `drills-idle-rises` |
| A weigher locks only its own judges, and a router's senders are kept inline | 1.67 cores against 1.63 | no: branch `forward` |

The model sends 15,400 datagrams a second in a calm, 22,000 with floods, 46,200 with liars and 37,800 with both. Its weighers take 0.24 cores in a calm, and 1.04 with both.
A model of the two largest regions twice failed to start on a loaded machine, and has named a carpet 1.9 s late.

**Our mistake** was to trust the model: its gains did not move the full drill's weighers at all. We have no profile of the full drill, since `perf` recorded nothing there in two tries.

**What is next.** Get that profile, and count the full drill's excerpts by their reason. We suspect that overload and the drill's killed servers cause takeovers and whole repeats, which cause more overload (not shown).
Untried: one progress for all routers that are level, a judge that only counts a key's routers until more than f show it, a twin that is told to stop, and `sendmmsg`.

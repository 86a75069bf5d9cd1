# Standing traffic gets one try at a name

## The problem

Three faults kept the tracker from [its gate](the-switch.md). It named a surging VPN, slow ramps had other dates after a restart, and a stalled machine named a /24 with standing GRE.
The first two have one cause. Each threshold was derived for one window, but traffic that stands near a threshold is weighed in thousands of windows, and the luckiest names it.

All figures are from the rig, in virtual time.

## Tunnels

UDP of one size needs 40 samples, and each sample of another size explains eight. That test could only ever say "flood".

| option | verdict |
|---|---|
| Weigh less often, as 0.5.0 did | It only halves the false names |
| Always ask for 192 samples | Real floods would need five times the rate |
| Look for sources that send two sizes | Among 60 samples of 2,000 clients hardly any repeat (argued) |
| **Let the test also say "tunnel"** | Chosen |

Once other sizes have risen with a size, that size needs 192 samples for as long as the rise lasts. By Wald's bound, a tunnel with five full packets in six gets there once in e^18 tries, which is the rule's error for a rise.
So a tunnel has one try at 40, in its first samples. We started 600 VPNs of 150,000 packets a second for 20 s, with f = 0, at 1 in 4,096:

| share of full packets | 70% | 80% | 84% | 88% | 97% | all |
|---|---|---|---|---|---|---|
| named before | 0 | 3 | 50 | 372 | 600, in 1.6 s | 600, in 1.21 s |
| named now | 0 | 0 | 2 | 14 | 600, in 3.2 s | 600, in 1.21 s |

The price falls on a flood with a few other sizes. At 1 in 24,000, 492 of those with 97% are named, where 559 were.

The 2% at 88% remain. One try at 40 explains only 0.6%. The rest pass 192, since the test has no drift at 8 in 9. Letting each other size explain 16 would move that point to 94%, but would hide every flood with 6 to 11% of other sizes. We did not build it.

## Slow ramps

The gate's stories had shown 2 moved intervals in 459 addresses, so we took the fault for rare. But few of their floods are slow ramps. We played 360 that start at 5,000 packets a second and double every 20 to 90 s,
with both collectors killed, wiped or paused in turn.

| change, each on top of the last | dates differ by over 1 s | end and begin again |
|---|---|---|
| None | 110 | 55 |
| An open flood's limits are no higher than the rate that it has surely had | 88 | 2 |
| Traffic that has not tripled within 9.6 s is named by the plain count of that whole window, or by a rate that is sure | 52 | 2 |
| A backlog gives no luck either, and the growth that is learned is capped for long packets too | 12 | 0 |
| Three smaller changes, on 360 fresh ramps | 16 | 1 |

From the third row on, the ramps stop at 40,000 packets a second and not 60,000. The last row's changes each cured the case that prompted them, and gained nothing that 360 ramps can show.
Of 344 mixed floods the tracker now catches 275, where it caught 276 and the claims 273.

### A second look

That scene is now `rig gate ramps`. On 18 seeds, 24 of 1,080 ramps had other intervals. We printed each twin's figures as it named the flood, and most causes were accidents of the code:

| cause | change |
|---|---|
| The search for the onset leaves out the loudest routers. It held 10 s of samples against 128 s of baseline, so the baselines ranked the routers | It takes the time that its samples cover, and ranks a flood's routers by their plain counts |
| A restarted twin doubts its baselines, and so took a flood's first samples for strays. The rest had a higher rate: more doubt gave more luck | Doubt can excuse a burst, but does not time a thin flood |
| Windows ended at the poll, and twins poll up to 20 ms apart | The windows of a thin or lasting rise end with its latest sample |
| After a pause the backlog was weighed again with each new sample | It is weighed once |
| A collision of counters picked a key one sample sooner, and four samples can name an amplifier's flood | Small tables for amplifiers have 16 times the counters |

| build | seeds | ramps that differ |
|---|---|---|
| Before | 1 to 18 | 24 of 1,080 |
| Ranks by plain counts, and counters that fade smoothly | the same | 21 |
| With the first two rows, and the longest window ending at a sample | the same | 19 |
| With all five rows | the same | 12 |
| Before | 91001 to 91016, which were fresh | 19 of 960 |
| All five rows, without the smooth fading | the same | 4 |
| The same, after a cell's work was divided among cores | 92001 to 92018, which were fresh | 13 of at most 1,080, as the run was cut short |

So the 4 was probably luck, and about half of the fault is left. The changes were not measured singly. Smooth fading makes the sample that picks a key the same for twins, also in a backlog. We took it out again, because a tracker whose room was full then named a flood after 4.7 s, where its test allows 4.

Of the 12, we read these causes from the figures. [The third look](#a-third-look) says what became of them.

| ramps | cause | cure |
|---|---|---|
| 7 | Only one twin weighed the window that passed, or its baseline tipped that window | Weigh every window at each sample while a rise is within a fifth of its floor, and a backlog at each sample's own time. Take nothing off the count or the sources of a shape that is never learned |
| 3 | Four samples gave 11.0 to 11.4 nats where 11 are needed, so the least difference in baseline or doubt decided | Give a cell's twins one seed for their counters, and save the counters and the time watched in the snapshot. The downtime's samples would still be missing, so only a rule that names nothing under its floor by luck has no such case |
| 2 | A ramp of SYNs was partly learned, by each twin differently, which moved its end or split it | Hold an open flood of such a shape against its settled level only |

**What no such repair removes** are windows that pass or fail by one sample. A collector that was down has missed samples, so its baseline is another, or less sure. In one case the same 29 samples stood against 4.2 to 5.1 expected ones, and were named 8 s apart.
Every rule that learns has such windows, and on a slow ramp the next one is seconds away. Only a rule with no baseline, or one baseline for both twins, would have none.

The ramps showed two more faults:

- DNS answers that doubled every 90 s were never named. Their later fragments could be learned up to the ceiling, and each answer of under 1,200 bytes excused the growth of three large ones.
- After an outage, two cells' runs came together, and the earlier date won. With no outage the run that is confirmed first gives the date. Now it does in both cases.

### A third look

Removing accidents one at a time had stopped paying, so we asked what the rule reads that a fault can change. There were three things. For a host and a shape that is never learned, each is now replaced by a function of the samples.

| what differed between twins | what replaces it |
|---|---|
| The sample that picked the key, which began its log | A *trail* keeps the last 9.6 s of such samples for the hosts that are not followed. The log begins with those |
| The baseline, and the doubt about it | While they are slight, they count as a constant of about an eighth of the floor. Where samples are fine enough, no unexplained growth is learned |
| The windows that were weighed | All windows end at each sample's own time, in order, also in a backlog. The first that passes dates the flood |

A twin that has heard less must also be no more eager than one that has heard all. The runs of `rig gate ramps` showed where the design still leaked.

| build, each on top of the last | seeds | ramps that differ | cause of those |
|---|---|---|---|
| Before | 92001 to 92018 | 15 of 1,080 | |
| The three replacements | 92004 to 92018 | 14 of 900, and one peak under half | 12: a backlog was learned while its key waited for the watermarks, so a ramp seemed sudden. 1: the decoder took a lone sample's rate for refuted, and each twin thinned it by its own dice. 1: as below |
| Those two causes cured, and a cheap test before each weighing | 92004 to 92013 | 1 of 600 | A restarted twin's doubt made level traffic pass for new, which allows luck |
| Doubt only raises what is expected | 92012 to 92031 | 0 of 1,200 | |
| A lower constant for coarse routers | 94001 to 94016, which were fresh | 0 of 960 | |

The three replacements were not measured singly. Two stories of an hour kept all their intervals too.

A constant baseline costs sensitivity. We played 400 floods of those shapes from an outside generator, of 0.1 to 1 Gbit/s, and of 0.3 to 3 for the coarse routers. Each figure is one seed.

| caught | guarded | unguarded | 1 in 32,768 |
|---|---|---|---|
| Claims | 89.0% | 66.5% | 82.0% |
| Before | 90.0% | 65.8% | 81.8% |
| An eighth of the floor | 83.0% | 63.5% | 81.5% |
| **An eighth of what the floor gives beyond four samples in 9.6 s** | 89.8% | 65.8% | 81.8% |

We had guessed that the trail's extra samples would pay for the constant. But coarse samples pick a key at once, so the trail adds nothing where samples are scarce.

On the rig's own scenarios, cut to 32 routers and about 125 floods a seed, runs caught 71.9 and 81.1% of `unguarded`, and claims 71.9 and 78.7%. Both caught 92.6 and 91.8% of `coarse`. The runs of `guarded` did not finish.

Weighing at every sample took 59 s of CPU for one seed of ramps. So a moment is weighed only if its plain counts could pass, which gave about 39 s. We first held that against 20 s for the old rule, but that was a release build. These figures are from one build, with the new rule off and on:

| | off | on |
|---|---|---|
| The tracker's instructions in a calm minute, with its cold start | 1,758 million | 1,804 million |
| The collectors' CPU in `unguarded`, which has liars. One run each, on a busy machine | 215 s | 242 s |
| The last of 3,000 victims is named; a large flood among them | 785; 65 ms | 575; 65 ms |

| option not built | why |
|---|---|
| A restarted twin copies its live twin's state | It needs a protocol between collectors, and does nothing for a pause or for twins' own schedules |
| Name nothing by luck | A sure rate from four samples is seven times the floor, so thin floods would be lost (argued) |
| One seed and smooth fading for the counters | A restarted twin's counters still lack their past |
| Coarse steps of the baseline | A ramp's own past crosses each step, at another time in each twin |

Carpets, shapes that services have, busy hosts, flow caches and judges keep the learned rule. So does a flood of four or five coarse samples, whose name still depends on the doubt.
The rig gives twins the same arrival times. Real ones differ by their jitter, which can move a sample across a window's edge. We did not measure that.

## A stall

Our first guess was a backlog that is dated as new. But stalls of 0.45 to 12 s named nothing, whether of all routers, of the collector or of both.

The cause that we found needs routers that stall at different times. Routers that seldom see a key share one baseline, which faded by the cell's clock. That clock added up the best router of each second, so it counted the same time once for each group that caught up.
With four groups in turn, 6 runs began on 20 standing GRE hubs. Each second now counts once, and the baseline fades by the mean time that routers were heard. We could not replay the original run, so that this was its cause is an inference.

## Other wrong answers

| symptom | cause | change |
|---|---|---|
| A liar dated a flood 8 s early | The search for the onset left out the routers that were loudest overall, and an honest one was louder | If the early half does not stand without its own loudest, the search leaves those out |
| A peak read 3.1 times the truth | Routers paused, and their backlog filled a short stretch | A stretch of under 0.75 s counts by its emptiest 125 ms |
| A loud host's neighbours were named inside their carpet | The carpet released a /30 before it found the host | What is released is held against its share of the carpet |
| A carpet held a host's attack open for 8 s more | The host's flood came first, so its baseline lacked its share of the carpet | It goes on only with twice that share |
| Half of a carpet was named as the carpet stopped | Its last 0.2 s of samples fell unevenly | A released part must have lasted longer than it has been gone |
| A carpet's smaller vector ended with the larger | Once it was taken for a part, its samples left the block's log | They stay, so it can pass the rule later. Testing it only as it became a part failed, since it was still too young |
| A cold cell read unknown for 17 to 19 s | It doubted standing GRE until that was learned | Level traffic is no longer doubted once its learning has begun: 14 s in the rig |
| A judge named a thin service of one size | What a key had before it was followed counted for no length | It counts for each, as at a collector |
| A cell's half of a guard's carpet was an attack of its own | Only owners of one group could be aliases | A cell's narrower name joins the guard's |

## The floods that are still missed

On 13 seeds of an outside generator, 1,000 of the 1,022 floods with 15 samples were named, which is 97.8% against an aim of 99%. Ten of the seeds are from before these changes. The causes are read from the rule's figures, and were not traced.

| misses | flood | why |
|---|---|---|
| 11 | UDP of 60 to 99 bytes to a game's port | Without the hider and the loudest router it is under its ceiling, or within the noise of that |
| 3 | UDP of one size to port 443 | Two had 17 and 24 samples, and a VPN gives 40 in a row. The third, with 110 on a /20, is not explained |
| 3 | Five vectors, with 29 to 55 samples in all | No vector has its own count and floor |
| 3 | Carpets on a /20, with 19 to 22 samples | Too few to rule out scattered hosts |
| 1 | A carpet of bare ACKs, with 253 | It needs 192 after its block has begun to log them finely |
| 1 | GRE, with 29 | It is within the noise of its floor |

The first row alone is over 1%. Those floods draw a new source port for each packet, which players do not. Clients of DNS and other one-shot protocols do, so we did not make that a shape.

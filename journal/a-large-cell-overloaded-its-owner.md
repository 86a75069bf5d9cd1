# Why the split drills failed

`split-starved` and `split-drowning` were 30% and 46% available, and recorded a late attack. All figures here are single runs on a shared machine, at a load of 25 to 190.

**Availability misled.** It counts the time in which a scenario drops 95% of the reports, which is excused. `split-starved` fails on its first second, before any loss: regions read unknown in the calm. They began to 21 s after the start, when the owners turn warm. Three servers own each of eight cells of 1,250 routers, so 24 trackers share the cores.

## Method

Real runs differed too much to compare. So one such cell was played in virtual time, and its owner got its next turn only after two or three times the last one's cost. That cost was first measured, which the machine's load spoiled, and then reckoned from the counts of work. Each weighing was printed with its key.

With a whole core the owner needed 0.25 cores once settled, and 0.9 as it turned warm. With half a core it fell behind then, and **never recovered**: its turns grew to 2 s.

## Three causes

| cause | cure | gain |
|---|---|---|
| A calm block asked for finer samples. Each router can seem to have one unexplained sample, so 1,250 had enough. Its log then grew, all its areas seemed to have doubled, and one weighing took 0.4 to 2.5 s. That made samples late, and the next weighing longer | The shape itself must have risen | No calm block asked in three overloaded runs, where two of two had |
| Each busy cold host was searched for an unconfirmed flood, though only one above its presumed service can be found. The gate knew that only of blocks | The gate asks it of hosts too | Weighing in the first 16 s took 9.5 million samples of work, not 20.8. The peak as it turns warm fell from 6.9 to 4.7 million in 2 s |
| A tracker that is behind weighs a young block only in its shortest window, but a /24 in it got all four. With hundreds of possible liars, the shortest has too few routers. So carpets were named as their /24s, one after another, some of them seconds after the flood. Those were the late attacks | A block that a narrower block asks gets as many windows | Of 12 scenes with two /20s, 7 had pieces, up to 16 of them. One still has three |

**Wrong guesses.** The liars' forged flood costs 50 ms a second, and is no cause. Requiring four honest samples before finer ones are asked for changed nothing: a calm class of 158 had 79 unexplained.

## What is left

- After the first two cures, `split-starved` was 64% available on 14 cores, where it had been 23% on 12, and still failed. `split-drowning` failed on 12 cores, with nine such pieces. Half of the fleet filled 7 cores: 4.1 for 12 owners, and 2 for the generator. So the whole needs over 14, which could not be had.
- An owner with a third of a core or less can still fall into long turns, since late samples have every window weighed at several anchors.
- While a block is logged finely, its areas' samples are held against its usual thinning, so all seem to have doubled. That costs only time.
- `wan` has no such cause. On 8 cores the generator took 52%, the owners 29% and the readers 15%, with no function over 3%. It became clear once, at a load of 40, and not at 160. Its lone vantages now relay their samples, which those of 0.6.0 did not.
- Two owners for a large cell would save a third. That was not built.

## Replays

Four kills of all servers, on three cores, under `perf`: a server's replay of an outage took 0.17 s of CPU for four small cells. A quarter read the pages, and the rest was the tracker's ordinary work. So a replay that takes 4 to 10 s has been kept from running, and no part of it is worth tuning.

In 460 scenes of the rig, all senders crashed in or beside an outage of the servers, half of them with a starved server afterwards. The 6 s that were once lost did not show. One flood lacked 1.7 s that were not listed either: its live part had been recorded, and its replayed part began within 2 s of that. The fold probably took that for a twin's word.

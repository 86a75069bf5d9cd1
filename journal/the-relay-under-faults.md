# The relay under faults

[The independent record](an-independent-record-under-faults.md), repeated after [the switch to the relay](the-switch-to-the-relay.md), by a model that wrote none of the code. That page lists the promises and what the record is held to. Liars and the deadline were not judged.

## What was added

- **Lone vantages** for all 20 routers. A sender's fault hits one, three or all five of a cell. A flood counts as heard if two vantages of one cell heard 0.8 s of it, and its least size is that of the vantages which heard all of it.
- **Outages** in one round of three: all servers killed or paused, all senders cut off one way, a server's disk emptied, or senders killed and restarted while no server is up. So these runs are harder than the earlier ones.
- **An upgrade** from 0.7.0 by the changelog's steps alone, with an open attack and 11 floods spread over its phases, and then the steps for going back.

## Figures

The machine had three to eight times as much work as cores. The first builds are of the half hour after the switch. *The longer hold* lets a gap's floods, and ends, wait 10 s for a replay, where they waited 3 s.

| build, runs | seeds | floods | faults | lost floods | other breaches |
|---|---|---|---|---|---|
| first, split cells | 863094, 670918, 413921, 995388, 184902 | 2,679 | 159 | 0 | 58 |
| first, lone vantages | 214380, 987950, 687295, 993068, 564076, 916518; 746494 with five members | 3,673 | 209 | 0 | 145 |
| first, split, only no replies to one collector | 123965 | 139 | 3 | 0 | 0 |
| first, split, only kills of all servers | 273421 | 153 | 7 | 1 | 23 |
| 0.7.0, the same | 273421 | 153 | 7 | 0 | 8 |
| a draft of the longer hold, the same | 273421 | 153 | 7 | 0 | 2 |
| that draft, only kills of all servers | 915355 split, 753676 lone | 398 | 15 | 0 | 4 |
| that draft, lone vantages | 564076, which had 47 | 564 | 32 | 0 | 1, and one of the harness's |
| the longer hold (0c2322bf), only kills of all servers | 250962 split, 307881 lone | 317 | 16 | 0 | 3 |

No run lost or changed a verdict, an order or a change. No reader went backwards, no flood read clear, and no attack was false or stayed open for 10 s of a working cluster.

## The breaches

The causes are guesses from the records.

| breach | when | likely cause | with the longer hold |
|---|---|---|---|
| A flood in two parts that touch, the commonest by far | Outages of the servers, and a cut of 12 s | Replays took 4 to 8 s on the busy machine, so the live part was recorded first | 2 in 1,432 floods |
| A lost pulse of 1.2 s | In an outage, 1.5 s before its victim's next | The later pulse was recorded first, and the replayed one was taken for its twin | Not seen, but a replay can still come after the hold |
| Half the size, and one cell's entrances | A flood through two cells, inside an outage | The other cell's replay came after the verdict that began and ended it | Not seen |
| A hole of 6 s in four floods, not listed as unwatched (564076) | From the servers' death to the senders' crash | Only the later of two replayed runs counted | Not seen in one more run of that seed |
| The peak, entrances or vector of the victim's next flood, or an entrance of its last, up to 3.5 times the truth | An attack that is open when an outage begins | The later run is first taken into the open attack | Still there (273421, 307881, 250962). A false vector can make a wrong Flowspec rule |
| An attack with no victim, mostly of no length | At the return from an outage | Links are judged while named floods are held | Not seen |
| Pulses 3 to 6 s apart are joined | More than f of the first one's vantages are stalled or cut off | Silence is not calm | Still there (564076) |
| A peak of three times the truth, once (564076) | Three vantages' sockets overflowed, and an outage followed | Not known | Not seen in one more run of that seed |
| 4 s with all senders dead are not listed as unwatched, once (746494) | Most members' disks were stalled too | Not known | Not played |

**The upgrade** lost no flood, never read clear, and kept the open attack whole. Going back worked. But the two floods that began before the senders' restart and went on past it each became two attacks, behind lone vantages and in split cells, and still did behind lone vantages with the draft of the longer hold. The first build also ended an open attack 4 s early, and recorded the rest as another. The same steps from 0.7.0 to 0.7.0, and from the first build to itself, made no error.

## Wrong leads

The first two seeds had about 50 peaks of under half while a sender got no replies. A run with only that fault had none: the starved routers had dropped their own samples. They now get their own share of the cores, and the least size follows what they really sent. The table keeps the counts from before that change, which took 987950 from 4 breaches to 2.

One run showed a lease without a quorum. Its two paused servers had been woken 9 s early: the shell that started the run ended, and the kernel sent SIGHUP and SIGCONT to its orphaned process group. Both logs show the signal. Runs now start in a session of their own.

## After the last fixes

The same checker ran on the release build of 293e4278, with one fresh seed of 300 s in each layout.

| layout | seed | floods | faults | lost, falsely clear or false | other breaches |
|---|---|---|---|---|---|
| split cells | 245359 | 527 | 28 | 0 | A false vector, and a flood in two parts |
| lone vantages | 430654 | 541 | 27 | 0 | Two floods in two parts, and an alarm of no length just before a name |

A second reader found the checker's least size for lone vantages too loose: a vantage that is deaf for a moment counts as zero for the whole flood. It should take the best share that was heard over any second.

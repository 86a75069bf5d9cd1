# The servers in a campaign

## The problem

Among 10,000 victims a large new flood took over 200 ms, against a target of 160. Consensus's thread applied every run, and encoded each checkpoint.
With 100,000 open attacks a checkpoint has 22 MB and takes 220 to 240 ms. It then went through the journal, twice, with every vote waiting behind it.

## The roofline

A region has one verdict in each tick. For 100,000 victims within 5 s, of which the samples take 2, a verdict must hold some 1,700, and a whole round must fit 50 ms.
That leaves 30 µs for each victim, on a path that cannot be split: fold, commit, apply. `cargo run -p floodwatch-runs --example runs_cost 100000 1 16` gave these on a busy core:

| for each victim | begin | end |
|---|---|---|
| Fold and encode | 18 µs | 37 µs |
| Decode and apply all of it, as the recorder must | 10 µs | 19 µs |
| The same without its runs, as consensus's thread now does | 7 µs | 14 µs |
| Stored | 222 bytes | 246 bytes |

So a begin costs 35 µs before its commit, and the ceiling is under 29,000 victims a second. A third of that profile is the allocator. The bytes alone would allow ten times as many.

## Where the state lives

| option | outcome |
|---|---|
| Checkpoints and lists on the recorder's thread | Each would hold up an alarm instead of a vote |
| Persistent maps, with a snapshot for each | A verdict's scattered victims touch most leaves, so the first apply after a snapshot copies nearly all of them (argued) |
| A third copy, on a thread for which no alarm waits: the scribe | Chosen. The node's own copy drops the runs, and reads only the head of each fold |

The node still indexes each verdict's attacks, since orders and statuses need them. That is bounded by the size of a verdict, and not by what is open.
The log now accepts a checkpoint of an older slot. A large one is saved beside the journal, unless a start would need it. Its test found that a start then preferred an older one from the journal.

## What each step gained

An outside generator sent 1 Gpps at 10,000 hosts, and eight large floods among them. All processes shared 8 cores, in the development build, with a profiler attached to one server. Each row is one run.

| | large floods: median, worst | slowest host | one server's threads, in % of a core: consensus, recorder, scribe |
|---|---|---|---|
| Before | 152, 205 ms | 2.9 s | 24, 57, none |
| The scribe | 173, 250 ms | 2.5 s | 18, 52, 15 |
| One server folds the bulk, and once for each slot | 107, 164 ms | 1.7 s | 10, 21, 9 |

**The wrong guess** was that the scribe would help the new flood. At this size it gained nothing. The time went into folds that were thrown away: all three servers folded the same batches, and each did so again
in every tick while the slot was being decided. Those two cures were not timed apart. If the server that folds dies, the bulk waits five ticks, and a large flood does not.

After that, a quarter of the recorder's time was one sort of entrances, which looked up each rank in a tree at every comparison. Its cure was not timed.

## 100,000 victims: not reached

With 14 Gpps on 100,000 hosts for 15 s, on the same 8 cores, 15,000 were recorded. A collector that weighs on several threads, with bursts of 512 datagrams instead of 64 and three times the window of batches, got 49,500 recorded.
Those changes were not timed apart, and the larger bursts and window are not in the product. The servers took up to 7,000 victims a second on 0.8 of a core, with some 700 MB, and no region read unknown. So their own ceiling has not been met on real processes.

## Two faults of a return

**A judge that had been deaf** delayed an attack's end in two of three drills with five servers and 1,400 vantages. It is sent a sliver of the samples that it missed, takes them for a thin flood, and so wants 9 s of calm.
The fold now lets another owner's calm end a run that was found only after its last sight. Three runs of a shortened drill then passed, where one of two had failed.

**A quorum that returned** just after a pulse heard the guard first, and the victim's judge 150 ms later. It recorded an attack on whole links, of no length. Such late word now waits 400 ms.
That is also the price: an alarm on whole links that an outage has already delayed comes that much later.

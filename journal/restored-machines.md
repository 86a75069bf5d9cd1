# Noticing a restored machine

The code is `clocks.rs` and `reads.rs` in the log's crate, and `wakes.rs` and `peers/applied.rs` in the server's.

## The problem

A machine restored with its memory keeps its incarnation and forgets its votes. With a peer that missed those votes, it gave one number to two verdicts.
Nothing in its memory shows that. But its monotonic clock has lost time against the others'.

A false alarm is not free. With one of three members dead and not yet fenced, a needless recovery stops the ledger.

## Options

| option | verdict |
|---|---|
| Peers echo the last message that they saw. | By reasoning: the peer that matters was cut off, and saw nothing. |
| Recover after any long gap between one's own ticks. | By reasoning: a restore shows no gap, and a stopped process does. |
| Drop messages over a fixed age. | By reasoning: it starves slow links, and misses shorter restores. |
| **Each message says how far the receiver's clock must have got.** | Chosen. Delay only lowers that figure, so it has no false alarms from links of 1 ms to 3 s. |

The figure is reckoned from the latest stamp, not the best. Otherwise a clock that chrony slews by a twelfth would drift past any slack within seconds.

## It took three parts

Each has a planted bug, and a schedule on which it alone changes a shown slot.

1. **The machine checks its own clock** (`NoClockCheck`). That is enough for three members with one fault.
2. **Peers drop its late messages** until it echoes a newer stamp (`BelievesLateMessages`). Among five, its promise alone lets two others vote, before it has heard anyone.
3. **Figures travel second-hand** (`FirstHandClocks`). Two members that restarted while cut off from it have nothing to compare with. They get its figure from those who welcomed it, as they get its incarnation.

My first version of the third kept the first two processes heard under each incarnation. A restarted member passed on its own forerunners' figures under its new number, those filled both places,
and the live process went unwatched: 11 of 4,000 random runs changed a slot or read stale. Now only the process that took a number is recorded under it.

The second part once dropped [every large message](bugs/slow-link-never-rejoins.md) on a slow link. It now leaves chosen slots alone, and holds a late welcome until the echo comes.

A member that finds itself outnumbered used to take the next number at once. With old memory that number may have been used, so it now starts from the first round.

## What peers cannot tell

Simulator seed 1323410 [forked all the same](simulating-attacks.md#a-pause-hides-a-restore): one member was paused as another was saved, and both woke together. Their clocks agreed.

**No rule among the members can cure that.** Take members P, Q and R, and two runs that are the same until a moment t.

1. Q dies at t. A flood follows.
2. At t, P is paused and R is saved. R and Q record a verdict. Then R is restored, P is resumed, and Q is cut off. The same flood follows, with the stamps of run 1 or with none yet.

From t on their own clocks, P and R have the same memory, disks and readings in both runs, and hear only each other. In run 1 the deadline makes them record a verdict, so they do in run 2, under the number that was shown.
The argument uses nothing of this design. A test plays both runs on the real log, and finds the pair's states equal in every bit (`machines_that_show_nothing_and_lost_the_same_time_count_as_restored_together`).
Put another way, a pause that stops every clock *is* a restore, to a snapshot that happens to be current. So run 2 restores a majority.
If P lost less than R by no more than a message can be late, the runs differ only by a delay, so the same holds. That includes a P that lost nothing, and a very short restore.

A challenge does not help: it proves that the peer is live now, which P and R both are. So the runs must be told apart from outside the members.

| witness | verdict |
|---|---|
| **The hardware clock,** which a hypervisor keeps from the host's time | Chosen. Anyone may read it, it answers at once, and QEMU has it by default. It counts only seconds, so we keep the tightest bound on its lead over many readings. |
| **The VM generation ID** | Chosen, since some hypervisors have no hardware clock, or move the monotonic one over the gap. Linux tells user space only by a line in its log, so the server's unit now has `CAP_SYSLOG`. The line comes from an interrupt, so the first milliseconds after a restore may miss it. |
| Fresh random numbers, which the kernel reseeds at a restore | By reasoning: they differ from the lost life's, but nobody who is left has seen those. |
| A forward step of the wall clock | By reasoning: it comes only when NTP or a guest agent gets to it, and every ordinary step would cost a recovery. |
| Collectors' stamps, or a reader's cursor | By reasoning: a vote can come before either. To wait for one costs each commit a round trip to a collector, and one wrong site could then stop the ledger. |
| A disk that is newer than the memory | By reasoning: a snapshot holds both. Where it does not, the file system's own cache is stale too. |

The signs are read after a round's inputs are in hand, and before they are acted on. A snapshot taken after that reading can only repeat what the lost life did with the same inputs, and messages may be repeated anyway.
That also covers votes that lay in the machine's socket buffers.

An emulated clock costs some twenty exits to the hypervisor for each reading (not measured on KVM; I guess 0.1 ms). So only rounds with a message of the log, a sync or a read pay for it, and a clock that takes over 0.5 ms is not used.
The other price is a needless recovery, when a migration stops the clocks or someone sets the hardware clock forward. Beside a member that has been dead for under a minute, that stops commits until it returns or an operator says `start-without`.
That is run 2 again, seen from inside.

### On a hypervisor

Two members ran in QEMU 7.2 without KVM, on Linux 6.1 and under the packaged unit, and the third on the host. R was saved by a live migration to a file, with a pause of about 10 ms, and P was stopped at that moment. The rest was run 2, with
maintenance orders for slots. The gap was 3 to 4 s. Each row is one trial.

| server | the machines had | P and R alone | after healing |
|---|---|---|---|
| before | both signs | answered a read without the first order, and recorded another in its slot | all three answered 503 |
| after | only the hardware clock | refused both | all three held the first order |
| after | only the generation ID | refused both | the same |

Debian's cloud kernel 6.1 lacks `CONFIG_VMGENID`, so one sign would not have done.

The simulator gives the signs to half of its seeds. In the others a restored member gets one only if it and those that lost as much time are a majority, which is the case above and no other.

## Old answers to new reads

In seed 1419808 a restored learner answered a read from its old state. It numbered its rounds as it had before, and a stalled link then delivered its former life's answers. They were given just after the snapshot, so their echoes showed no loss.
Here a challenge does help. A random one would be restored with the memory, so each round's is made from the nanoseconds at which it and all earlier rounds were asked. The chain matters: a timer's round can fall on the same instant in
both lives, and its answer would stand for a reader's round before it. The challenge is mixed into the nonce that was sent anyway, and costs no byte.

## Retired members

Members A and B have been replaced, and boot from old snapshots. C stayed, and now loses its data folder. The three were a whole ledger once, with one empty disk, which is within bounds. So they [started it again](independent-check.md#findings).

C's `cluster.toml` would refuse them if it were current. But `apply` keeps revisions in the data folder, so losing that took C back to the first day.

| option | verdict |
|---|---|
| An empty member first listens for a while, for the true members | By reasoning: it slows every such start, and fails under a partition. |
| An empty disk never counts while nobody is running | By reasoning: a power cut that costs one disk would then need an operator. |
| The server rewrites `cluster.toml` | By reasoning: on one machine that is the file which the operator is editing. |
| **The server notes the last revision and its servers, beside its own file** | Chosen. Whatever keeps the stale file keeps the note, and a new machine gets a current file. |

What is left is a C that is rebuilt from an image from before the change. Then all three are as they were on some past day, and nothing on them differs from that day.

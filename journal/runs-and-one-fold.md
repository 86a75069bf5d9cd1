# Runs, an outbox and one fold

The code is in `crates/runs` and `crates/node/src/folding`. The figures here are from before [the switch](the-switch.md).
[The fold under test](the-fold-under-test.md) tells what the older tests, a real upgrade and paused daemons found later.

## The problem

The ledger had lost nothing, but the code that decided what to put in it had. A review by a model traced 17 listed
faults to one cause: a flood had no identity. Each proposer guessed from prefixes and wall clocks whether a flood was
recorded already, and deleted it if so. The guess read memory that was not replicated, and an outage took another path
through the code than a calm day did. A flood that no server heard was never recorded at all.

## The design

An owner, which is a tracker or a judge of whole links, describes each flood as a run with an id. Its outbox repeats the
run until the ledger's mark has passed it. One pure function folds batches of runs into the next entry, and the log
stores that output, so no later release can change a verdict. The five rules are at the head of `fold/mod.rs`.

| option | why not |
|---|---|
| Mend the guesses one by one | Some 430 bugs had been fixed so, and the list did not shrink. |
| Fold when a slot is applied | A verdict would depend on the release that reads it. |
| Send events instead of each run's newest state | An outage would cost a row for each change, not for each flood. |
| Sync the outbox before sending | Every alarm would wait for a disk. It is written 200 ms behind. |
| A version number in each run | A restored disk repeats numbers. A run's state only advances, so two versions merge in either order. |

Six more shortcuts are planted in the check of histories, and each breaks a promise there: one close ends a leg, a
counter for the boot, one mark over all runs, a run that spans its owner's deafness, stamps kept as they are, and a host
that adds its size to its carpet.

The fold departs from the plan in one way. It reads two things that are not replicated: whether the proposer's judges
find the links calm, for a region's first verdict, and whether they find them flooded now. Both only decide when
something is recorded, and the log stores the output, so the members cannot differ. Three ways to do without them were
weighed, and none was built:

| option | why not |
|---|---|
| Put each judge's heartbeat in the ledger twice a second | An idle region would cost up to six slots a second. |
| Let the last attack end without asking about the links | The region reads clear for a moment in the middle of a flood. |
| Let the last attack wait for the run on whole links | Ends come late, as under "Wrong guesses". |

## How it was first checked

All figures are from the development build, on three cores of a busy machine. The code changed between the rows.

| check | size | failed |
|---|---|---|
| Histories of the real outbox and fold, with twins, silence, vectors, wrong clocks, moves and restored disks | 40,000 random ones | none |
| The simulator, scripted trackers, midway | 8,000 fresh seeds | 6 |
| The simulator, real trackers, midway | 2,500 fresh seeds | 15 |
| The simulator, both, before the last change | 4,400 fresh seeds | 6 |
| The simulator, both, after it | 7,000 fresh seeds, one in 20 with real trackers | 7 |
| Campaigns of floods and faults on the real daemons, an independent test, early | 8 of 90 s | 1 |
| The same, before the last change | 30 of 60 s | 8 |

The aim was a million seeds. The simulator plays about 13 a second on a core, so that takes some 21 core-hours.

No campaign lost a flood or a verdict. The early failure was a flood split by an outage, and one of the later eight
joined two floods. Both have a fix below, made from the traces and not confirmed on the daemons. Four had peaks under
half while other tests starved the machine; three of those were played again alone, and passed. Three had a peak of over
double while a collector was paused or killed, one of them with a false vector too.

## What the checks found

The check of histories has no floods on whole links, and no faults of single servers. It passed 40,000 histories just
before the simulator first ran on the fold, and then **1,013 of 2,000 seeds failed.** Each row is measured after those
above it, on the same first seeds.

| change | seeds that failed |
|---|---|
| None | 1,013 of 2,000 |
| A judge's run waited for calm, and calm counted only once nothing waited. Whole links no longer hold calm back | 150 of 1,200 |
| A new boot retires its owner's earlier ones at once. The checker also gave a silent twin its whole 5 s | 92 of 1,000 |
| An attack whose owners have closed still explains the links. A dead sender's batch keeps no region unknown | 20 of 1,000 |
| A judge whose clock parts from the members' takes a new boot. A run's size says when it stopped. Calm links are calm for every vector | 4 of 2,000 |

Rarer faults, each with a test in `crates/runs/tests/runs/outages.rs` or in the node's tests:

- A server that jumped to a checkpoint folded an overtaking batch again, and opened ended attacks for good.
- Setting the members' clocks back moved every date, also those from before they went wrong. One attack began an hour early.
- A machine that was restored from a snapshot took the ledger's higher mark for an acknowledgement of its new batches.
- After an outage the fresh run of a second vector opened the attack, and the older run made a second one. An
  independent test, run by a model, found that. A new run now takes along the unacknowledged runs on its victim, and a
  server greets a returning peer with the batches that it holds.
- A flood that began 2.1 s after another gave that attack its vector, and then became an attack of its own. The same
  test found it. What a verdict has joined now stays joined.
- A dead twin's run waited for calm in its own vector, and meanwhile joined floods that the other twin had heard apart.
- A server read clear on a peer's calm links while that peer's own tracker had a flood. Such batches now go to all.
- A flood that was found before a key's withdrawal was refused with those found after it.

## Wrong guesses

- **The last attack should wait for the run on whole links,** as in 0.5.0. It put ends off by up to 0.7 s, and by 5 s when
  a judge had died. Now the links take over in the same verdict only if a judge finds them flooded at that moment.
- **The best of the last eight receipts bounds the time.** A server that wakes from a pause answers eight batches at
  once, with its old time, and then dated floods 0.6 s early. A smaller lead now counts only after a whole second.
- **A restarted owner lapses when its new boot first appears.** Both boots can appear in one fold after an outage. Of each
  owner, only the boot with the newest heartbeat is live.

## The bugs that it removes

- A flood that only collectors saw was lost, and an outage joined floods on one victim.
- Without a quorum, a host's second flood went unrecorded, and two floods just over 2 s apart became one.
- A flood that outlasted its carpet, or came just before one, was lost when all servers died.
- A kept flood was opened inside a later carpet, and a kept carpet's size lacked a host in another cell.
- A kept flood's size was off, or missing, if its judges could not hear each other.
- A kept flood was lost after ten minutes of clocks that were set back.
- A restart of all servers dated an end, or held an attack open for 15 s.
- A server that caught up from a checkpoint recorded a flood on whole links that a victim had explained.
- A flood on whole links in a few cells was dropped by a server that had missed a revision.
- A peak that had been shown could be lost.

## What it costs

- A twin or a judge that falls silent holds its attacks open for up to 6 s. Their dates are right.
- A flood that is over is recorded 0.8 s after the quorum returns, not at once.
- Late word of an earlier onset, from an owner that no server had heard, makes a second attack that ends where the first begins.
- While most members' clocks are wrong, floods are recorded under that wrong time. 0.5.0 refused the reports, and kept
  what it had until the clocks were right again.
- A server writes its judges' outboxes whole, on the ledger's disk, at up to 1 MB a second.

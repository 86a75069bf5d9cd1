# Recovery, and the commands around it

The code is `crates/ledger/src/recovery.rs` and `crates/repair`. The design's five rules are kept. These are the
decisions that it left open.

## Two rounds, and a third case

Round one learns our highest incarnation, and round two announces the next. One round cannot do both, since peers must
sync the new number before they answer. Working it through showed a case that the design lacks: a start that died after
telling a minority its number can turn up later, above ours. Adopting that number looks harmless but is not, as our next
start may not hear of it, and would then not void our votes. A member that is outnumbered recovers again.

Votes found on our own disk count as merged, not as cast. A disk can be rolled *forward* too: restore Tuesday's copy,
run, then restore Wednesday's, and it holds a vote that the member has since promised not to cast.

## No gaps in a history

A wiped member could vote as soon as it has the heads, and fill in the past later. I chose not to. It would report ready
while old verdicts had one copy fewer, and an operator would go on to the next machine. It also keeps the store simple:
the head is the last record. The cost is that the member is out for the whole transfer, 12 to 15 s for 10 million verdicts
on loopback. The others kept the deadline meanwhile (`scenarios/long-history.toml`: 84 floods, the slowest 94 ms).
The copy has since been made faster: see [catching up](catching-up.md).

## Two wiped members of three

As designed, starting members count once all have answered. So two empty disks and one survivor would restart by
themselves, and silently drop any verdict that only the two had. Each disk now records whether a recovery has ever
finished on it. If a history exists and most disks have no such mark, the members refuse and say why.

That made the operator's commands small. None needs a message or a quorum:

| command | what it writes | what I had planned |
|---|---|---|
| `recover` | the mark, on an empty disk | a waiver on the survivor, spread to the others by the protocol |
| `start-without` | names not to wait for, cleared by the next recovery | |
| `replace` | the new list of members | joint consensus. Stopping three servers for a rare change is far less code to get wrong, and reusing the dead member's name needs no stop. |
| `restore` | verdicts only, and no mark | |

Not detectable: most members rolled back at once, or every member wiped when no member holds a history.

## Three losses during one recovery

Rerunning the manual's commands showed that `check -- dig --members 5 --seeds 200` failed on seed 87, with two verdicts
shown under one number. The recovery's rule had not changed. Presumably the new catch-up, which sends other messages, made the same seeds take other paths.
I logged every input along the failing path and replayed it:

1. s0, s1 and s2 choose A. s3 and s4 hear nothing of it.
2. s0 and s1 are wiped, and s2 restarts. Only two members run, so each starter needs an answer from all four others.
3. s0 gets s1's answer, which is empty.
4. s2 and s1 recover, and both hold A. Only s0's disk is still lost.
5. s2 is wiped, and gives s0 an empty answer.
6. s0 has four answers, and none holds A. It starts, and chooses B with s3 and s4.

The rule "all have answered, so every intact disk has spoken" takes the answers to be true at one moment, and they need not be.
So five members survived two losses during any one recovery, which is less than two at once. With three members the two are the same,
since a member with a lost disk has only intact peers.

By reading, not by test: once any history exists, the mark above stops three wipes, since too few answers carry it. An old disk carries
the mark, and would get past.

| option | verdict, by reasoning only |
|---|---|
| keep a member's earlier answer when a later one holds less | It would pass this seed, in which s2 had answered with A before step 5. That answer can be lost, so it only hides the fault. |
| ask everyone twice | It takes more losses to fool, but a member can be wiped again between its answers, and look the same. |
| ask twice, with each answer naming its sender's start | **Chosen** (`roll.rs`): the same starts in both passes were all there at one moment. |
| narrow the promise to "two during any one recovery" | The manual said so for a quarter of an hour. An operator cannot see when that holds. |

The roll call is two new kinds of message, sent only by one of five members that cannot find three running ones. So smaller clusters,
and upgrades of one member at a time, never meet them, and the protocol kept its number. It costs such a start two more round trips
in each round.

That the seed passes proves little, since any change moves the seeds' paths. So the six steps are a scripted schedule, played in both of
the recovery's rounds: it breaks a promise with `NoRollCall` planted, and not without. `dig` then held on its 200 seeds (626,728 situations),
and the simulator on 30,000 fresh ones. The fault had outlived the design's 17 million runs, which harmed one disk at a time, and
3.75 million simulated ones.

A second reader, by reasoning alone, found three more things, and all are fixed:

- The first version called all four. Running members of the older release cannot answer, so three upgraded members restarting beside them would have waited for ever.
  A running member's answer needs no second pass, so now only starting ones are called.
- The schedule never finished two passes, so it did not test the comparison of starts. `roll.rs` has a test for that.
- An older hole: the waiver of `start-without` stayed on the disk until the recovery ended, so restoring a copy from that time revived it, after the dead member had come back and voted.
  It now leaves the disk when the new incarnation is taken, and is void if a peer knows a later one.

## Two starts that never ended

A later reader found both, and neither gives a wrong answer.

- A starting member never asked a running one again. If the only member whose welcome named a verdict died before sending it, the starter waited for it,
  though the others had finished that slot since. While it is behind, it now asks for their heads each tick.
- Growing from one member to three, by the runbook, ended in "most members have lost their disks": the two new disks have no mark. Marking them would hide a wipe
  of the one disk that matters, and a mark for "this disk alone vouches" would change the format. So `replace` now refuses such a step, and the ledger grows
  from 1 to 2 to 3 to 5. The same rule lets one of two members go, which the old one refused for no reason.

## Two servers

The ledger first allowed 1, 3 or 5 members, so two servers meant one member and one learner. Wiping the member lost the
history and reused its numbers, although the learner still held it.

| option | result |
|---|---|
| the sole member merges from its learners at a start | Not built. It shows a verdict before a learner has synced it, so the newest could still be lost. |
| **both are members, and a commit needs both** | Chosen. Either disk may be lost. The price is unknown whenever either server is down, where before only the first mattered. |

Recovery had asked for a majority of others. What it needs is enough to overlap every majority, which is the same number for
three and five, and one for two.

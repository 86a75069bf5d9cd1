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

## Two servers

The ledger first allowed 1, 3 or 5 members, so two servers meant one member and one learner. Wiping the member lost the
history and reused its numbers, although the learner still held it.

| option | result |
|---|---|
| the sole member merges from its learners at a start | Not built. It shows a verdict before a learner has synced it, so the newest could still be lost. |
| **both are members, and a commit needs both** | Chosen. Either disk may be lost. The price is unknown whenever either server is down, where before only the first mattered. |

Recovery had asked for a majority of others. What it needs is enough to overlap every majority, which is the same number for
three and five, and one for two.

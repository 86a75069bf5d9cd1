# One log, which decides its own members

The code is the log's crate, and the checks are in `lab/modelcheck`. Times are virtual. It replaces the log for each region of
[the first ledger](ledger.md), and keeps that one's ballots, its rule for leaving them, and [its recovery](ledger-recovery.md).

## The problem

Crashes had lost nothing. Every loss came from outside the protocol: members changed by an offline command, a history spliced in
after `recover`, unreadable files that began again at 1, a machine restored with its memory. Each needs something that a log
for each region has no place for: one order of changes, one identity, one chain.

## What one log costs

A verdict may wait for the slot in flight. `check busy` gives one member news, and the rest within half a round trip. An idle log
stands for the old logs: `check latency` gives the same p50 and p99 for both, to 0.1 round trip, in every row but the one with wild delays, where the new is quicker.

| p50 / p99, ms | idle | always busy |
|---|---|---|
| 3 members, 0.5 ms | 2.6 / 3.6 | 4.0 / 6.5 |
| 3 members, 65 ms | 99 / 132 | 120 / 195 |
| the same, one dead | 102 / 133 | 138 / 212 |
| 5 members, 65 ms | 112 / 132 | 147 / 197 |

So the price is a round trip at p99, of a budget of 285 ms at that distance. Two slots in flight would save it, but slot n names
the voters of n + 1, and a verdict depends on the state before it. Not built. The worst of 20,000 among five with one dead was 3.6 round trips, where
the old ledger had 2.6; p99.9 is 2.6. I did not trace that run.

The old ledger gave attacks and clears different rules, and three of its bugs came from that. This one does not read its entries.

## Bodies

A ballot is (round, rank, hash). A voter promises only once it holds the body, and syncs both, so no ballot outlives its body and the old
rules carry over unchanged. Bodies go in pieces of 768 bytes. With 16 KB batches, a tenth lost, one of three dead, and 65 ms:

| p50 / p99, ms | idle | always busy |
|---|---|---|
| once for each link, and lost pieces asked for | 245 / 285 | 294 / 434 |
| **also repeated at the first two resends, up to 48 KB** | **119 / 198** | **149 / 251** |

Of 21 pieces one is nearly always lost, so asking was the normal case. Where a commit takes under 10 ms nothing is repeated. An erasure code would do the same for about half
the bytes, and for any size (by reasoning; not built). Voters pass a body on to each other, since otherwise its author's death costs a round trip.

## Fencing is a change of members

The design had a protocol for going on without a dead member: fence, sync, keep two records, believe the newer. Each of its rules turned out to follow from
removing a voter by a slot, so there is no such protocol.

| the design's rule | why it holds | planted as |
|---|---|---|
| The pair sync after the fence. | Nobody votes in a slot without holding all before it. | cannot be written; a schedule checks it |
| Readmission needs both. | It is a slot of a ledger of two. | `AnyMajorityReadmits` |
| The newer record wins. | A starter catches up before it counts its quorum. | `TrustsOwnMembers` |
| A vote for readmission ends the shortcut. | A starter needs a quorum of each membership that has a vote. | `IgnoresVotedChange` |

The last rule is needed for every change, not only for readmission: with four voters and a fifth being added, a wiped member's two welcomers can both have missed the next slot.

Having recovered is a property of a process, not of its membership. So a server recovers *before* it is added, and a fenced one that was only cut off need not
recover at all. Growing from three to five and back, and replacing a dead member, never leave a busy log at 65 ms without a slot for 140 ms.

## Voting from a checkpoint

This reverses "no gaps in a history". A wiped member voted after 247 ms at a 65 ms round trip, with 100 million slots behind it (the checkpoint's transfer not counted).
The price is the one that I feared then: ready no longer means that old verdicts have their copies back. The random search lost old slots that way in about a tenth of its runs,
until it told the two kinds of harm apart.

Working that through showed a way to lose a slot with *one* bad disk. A member that had voted for slot n jumped over it, dropping its copy, and the only other holder was then wiped.
A jump now keeps the voted body until its gap is filled, and a stalled disk never sheds the first slot that waits.

A checkpoint cannot be checked against our own head. In a test, a learner that had outlived a rollback of every member gave them its checkpoint, and all three then stopped as diverged.

| who may send a checkpoint | result |
|---|---|
| anyone | the above |
| voters only | stuck in 12 of 12,000 runs: a member that was just removed can be the only one to know it |
| **a voter at work; or anyone, to a server that cannot start without** | chosen |

The copy runs backwards, since a hash vouches only for what precedes it. It first waited a second for each request to a dead peer: 22 MB took 5.6 s on 100 Mbit/s and 65 ms. Turning away
from a peer after 300 ms of silence made that 2.6 s, against 1.8 for the bytes alone.

## Commit times

The table counts round trips from the first proposal until the last server has the slot, when every member proposes something different within one round trip of 65 ms. Each figure is from 20,000 commits in virtual time:
`cargo run --release -p floodwatch-modelcheck --example check -- latency`.

| one member | 3 members: p50, p99, max | 5 members: p50, p99, max |
|---|---|---|
| is healthy, like the rest | 1.1, 2.0, 2.1 | 1.7, 2.0, 3.1 |
| the same, but all propose one of three slots at once, and links vary by a quarter | 0.9, 1.5, 1.6 | 1.0, 1.5, 3.4 |
| is dead, paused or cut off | 1.6, 2.0, 2.1 | 1.6, 2.1, 2.6 |
| the same, and the other links lose a tenth of their messages | 1.6, 2.2, 2.7 | 1.7, 2.2, 2.8 |
| takes 500 ms to sync | 1.6, 2.0, 2.1 | 1.6, 2.1, 2.6 |
| dies in the middle of the commit | 1.6, 3.3, 3.6 | 1.6, 2.1, 3.6 |
| the same, with delays from a fifth to nearly twice the usual | 1.1, 2.5, 3.8 | 1.2, 2.4, 4.1 |
| dies in the middle of the commit, and of five a second member too | 1.6, 3.3, 3.6 | 1.6, 2.1, 3.8 |
| has each link, each way, cut or not at random | 1.6, 2.6, 3.1 | 1.6, 3.6, 5.3 |
| the same from the middle of the commit, and of five a second member too | 1.5, 3.0, 3.6 | 1.6, 3.2, 10.1 |

Two members that die in one commit can cost 50 ms, however short the round trip.

In a busy log, a new verdict waits up to a round trip more for the slot in flight. These are p50 and p99 in milliseconds, with three members and a sync of 0.5 to 1 ms (`check -- busy`, 2,000 trials each, or 500 with large batches):

| round trip | batch | conditions | idle log | always busy |
|---|---|---|---|---|
| 0.5 ms | 300 bytes | | 2.9, 4.0 | 4.2, 6.9 |
| 0.5 ms | 300 bytes | one member dead, a tenth lost | 4.3, 24 | 7.7, 33 |
| 65 ms | 300 bytes | | 98, 132 | 121, 197 |
| 65 ms | 300 bytes | one member dead, a tenth lost | 106, 139 | 130, 187 |
| 65 ms | 16 KB | one member dead, a tenth lost | 118, 202 | 141, 222 |

A batch of over 48 KB takes up to two round trips more on lossy links, since its lost pieces have to be asked for.

# The ledger: Paxos with no proposer

The code is `crates/ledger/src/region.rs`. Times are virtual, from `check latency` in `crates/modelcheck`: every member
proposes a different verdict within one round trip of 65 ms, and the clock runs until the last server has it.

## The problem

An alarm has about 2.5 round trips for its commit, with any one member dead, paused, cut off or on a 500 ms disk. Every
judge's evidence differs a little, so rival proposals are the normal case, not the rare one.

## Options

| option | cost | why not |
|---|---|---|
| Raft | A dead leader stopped commits for 537 to 756 ms at this round trip (from the first design; not measured by me) | An election is longer than the deadline, and neither library stops an old disk from voting. |
| Paxos, each member a proposer with ballots by rank (the first design) | 2 round trips, 2.5 if outbid (on paper; not built) | The highest proposer is a leader for one slot. If it dies after its prepare, the others need a timeout of over a round trip that they do not know, and then 2 more. |
| **Ballots that name their verdict, with every step sent to all** | below | chosen |

A ballot is (round, verdict). Nobody owns it, so anyone who sees a majority's promises can vote, and anyone who sees a
majority's votes has learned. That had effects that I had not planned:

- Prepare, promise, accept and vote are one message, "here is my synced slot". It can be lost, repeated or overtaken
  with no special case, and sending it again each tick is the whole retry logic.
- Only synced state leaves a server, so "shown only after a majority has synced" needs no code of its own.
- A member on a slow disk is simply late. It cannot outbid the others and then keep them waiting.
- A rolled-back member cannot use a ballot for a second verdict, which removes one of the design's five traps.

The price: messages grow with members times servers, and a ballot cannot swap its verdict for an earlier vote's. It
must be left for the next round, and that is where the trouble was.

## When to leave a ballot

Worst of 20,000 commits, in round trips (the first row: 5,000). The median was 1.1 to 1.7 throughout.

| rule | 3 healthy | 5, one gone | 3, one dies midway |
|---|---|---|---|
| 1. As soon as a majority's promises show a rival vote | 5.9 (p99 3.7) | 6.3 | 3.7 |
| 2. Only when no majority could still carry it, or after 3 ticks | 2.1 | 2.6 | 4.2, by waiting out the ticks |
| 3. At once in round 1, then as in 2 | 2.6 | 3.6 | 6.1; 106 ms on a 2 ms link |
| 4. As in 2, but at once if we have not voted | 2.1 | 3.6 | 4.1; 11 ms on a 2 ms link |
| **5. As in 4, but only with one promise missing** | **2.1** | **2.6** | **4.1; 11 ms on a 2 ms link** |

I landed rule 1 believing that a duel would die out in a round or two. It did not: one member votes in round n just as
another leaves it, each then sees the other's vote as the rival, and they leapfrog. The full simulator met it within
58 seeds (seven rounds, 290 ms). Rule 3 was my guess at the best of both, and was worse than either.

### Members that only some can hear

Rule 5 judged "no majority could carry it" by the members that one hears, which assumes that all hear the same ones. One simulator
seed in millions showed a duel of 70 rounds among five. `check latency` had no such trouble, so I added two: each link of one member is cut
or not at random (*half cut*), and the same for two members from the middle of the commit. Both then failed to commit in 30 s, within 20,000 seeds.

A member that hears the half-cut one counts three who allow a ballot, and votes. One that does not counts two, and leaves at the same
moment. Each then finds the other's vote in its way. Nothing in the rule waited, so nothing ended it.

p99 / worst, in round trips of 65 ms. The first two rows are of 20,000 and 10,000 commits, and the rest of 100,000.

| after round 1 | 3, one dies midway | 5, half cut | 5, two half cut midway |
|---|---|---|---|
| rule 5 | 3.8 / 4.1 | 4.5 / **never** | 3.1 / **never** |
| rule 5 to round 3, then wait out the ticks unless three are known to object | 3.8 / 4.1 | 4.5 / 5.0 | 3.1 / 6.0 |
| never vote against a higher vote, and leave at once | 3.3 / 3.6 | 3.6 / 5.1 | 3.2 / 27 |
| that in round 2, then wait out the ticks | 3.3 / 3.6 | 3.6 / 4.3; but 215 ms on a 2 ms link | 3.2 / 8.1 |
| that in rounds 2 and 3, then wait out the ticks | 3.3 / 3.6 | 3.6 / 5.1; 18 ms on a 2 ms link | 3.2 / 9.1 |
| the same, but leave at once if three are known to object | 3.3 / 3.6 | 3.6 / 6.0 | 3.2 / 8.9 |
| **that in rounds 2 to 12, then wait out the ticks** (20,000 commits) | **3.3 / 3.6** | **3.6 / 5.1** | **3.2 / 6.9** |

The third row is rule 1 again, which I had thrown out. It is bad in round 1, where a vote and a higher promise cross all the time, and good
afterwards: with all five healthy it moved only the worst of 20,000, from 2.6 to 3.1. Only the waiting guarantees an end. In a late round whoever
opened the ballot can vote for it unless a vote has turned up since, and any vote that a connected majority hears in time is followed.

I first landed "rounds 2 and 3", and it missed a deadline in fair weather: simulator seed 7011566, one in 60,000. The model's links varied by a tenth, so
votes seldom crossed. With delays from a fifth to nearly twice the usual, the mere death of one of five reached round 4 in 10 of 100,000 commits, and all then sat
out 300 ms. Up to round 12, the worst of those 100,000 fell from 17.6 round trips of 20 ms to 7.1. A crossing costs half a round trip and a wait costs
ticks, so the wait should come only when crossings can no longer explain the count.

The independent check then killed two of five in mid-commit, and 3 of 768 alarms took 135 ms longer. The dead members' last words still allowed the ballot, and with two
promises missing nobody went ahead. Worst of 10,000 or 20,000 commits among five, in round trips:

| with two promises missing, one who has not voted leaves round 1 | two die midway, 10 ms | one is gone, 65 ms | one dies midway, 65 ms |
|---|---|---|---|
| three ticks after its promise | 16.4 | 2.6 | 3.4 |
| at once | 3.6 | 4.2 | 4.6 |
| at the second tick | 13.4 | 2.6 | 3.4 |
| **at the next tick** | **8.4** | **2.6** | **3.4** |

I had expected the last to cost long links a share of what "at once" does, and nearly left the fault as a limit. It cost nothing that 20,000 commits show.

Still slow: two half-cut members of five can cost a wait, 150 ms or more.

### A duel among five healthy members

Simulator seed 3102303 missed the deadline by 15 ms with no fault: eight rounds of leapfrog. A vote in one round and the promises that leave it are sent at the same moment. Whoever gets the promises first votes for the other body,
and among five someone usually does. `check latency` had not shown it, since its members all proposed different slots. It takes three with the same slot, who vote just as a higher one arrives, so that is now a trouble of its own (*tie*).

The cure is to wait a little longer than the links vary, unless every voter has promised. Round trips of 65 ms, in 20,000 commits:

| a voter waits | 5, tie: worst | 3, one dies midway: p99 | 3, half cut midway: worst | 5, half cut midway: worst |
|---|---|---|---|---|
| never | 4.1; 4.6 in 200,000 | 3.25 | 3.6 | 10.0 |
| two resends, from round 2 | 2.5 | not run | not run | not run |
| one resend, from round 3 | 3.8 | not run | not run | not run |
| two, from round 3 | 2.9 | 3.45 | 8.9 | 12.6 |
| two, from round 4 | 3.4 | 3.25 | 3.6 | 12.6 |
| **two, in rounds 4 to 6** | **3.4, also in 200,000** | **3.25** | **3.6** | **10.1** |

The deadline leaves a commit about 4.2. I had expected waiting to be harmless, but under a half cut it gives the hidden vote time to arrive, and keeps the duel going.

Ten pinned seeds once guarded the hasty rounds, and lost their meaning when the messages changed. A test of `Turn` now plays a crossing in each of rounds 2 to 13, which no change elsewhere can shift.

## The veto on a clear

The design has acceptors refuse a clear while they hold an attack finding. With standing ballots that fails: a refused
clear stays promised at its author, and would pass the moment that the finding expires, with its old epoch. So the rule is
turned round. A member supports a clear only while it wants one itself, unless someone has already voted. The ledger
needs to know nothing about findings.

That was only half of it. A clear that had been promised when a flood began stayed promised. When the flood ended and the
members wanted a clear again, they supported the old one, with its old epoch, and the flood then looked unrecorded and was
raised as a new alarm: 2.6 s after its end in one run, 19 s in another. It needs no fault, only an onset inside the round trip
in which a clear is agreed. A million simulator seeds passed it; the [independent check](independent-check.md) found it with
random scenarios at a 65 ms round trip. A member now supports a clear only if it is dated within the 2 s of calm that its own
wish vouches for, and otherwise outbids it.

A second reader found one more stall there. A member voted for a clear, told one other, and died. That one had promised a higher clear, so it could not follow
the vote, and knowing of a vote kept it from bidding its attack. The third knew of no vote and wanted nothing, so the two never committed. Now a vote below
one's own promise holds back no attack. The random search had missed it because it demanded progress only after healing *every* link, and the dead member's
return ends the stall. It now also asks a bare majority to go on, with all other wishes withdrawn. That finds the old rule in 1 of 15,000 runs; without the withdrawals, in none of 5,000.

## Reads

A read needs no write-back, since voters repeat themselves until the slot ends. Each member answers with the highest
slot that it has voted in, and the read ends when our heads have passed some majority's answers. If the only voter
dies, another majority's answers end it. Keeping only each member's newest answer would starve reads while many regions
are busy, so the oldest unmet ones are kept too.

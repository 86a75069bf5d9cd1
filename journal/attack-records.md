# Attacks as records

The code is `crates/record` and `crates/node/src/region`.

## The problem

In 0.3.0 a region had one alarm, whose targets only grew. A second victim got the first one's kind, the 257th was never named, no target
ended until all did, and a second flood in one quorum outage was folded into the first. A carrier's region is seldom clear, so all of that was the
usual case.

## What is owed is still a function

I kept the rule that served 0.3.0: no queue. Pending floods are held against the ledger's state whenever either changes, and a proposal names one slot.
What changed is the state. It now holds the open attacks, and the **spans** of the last 4,096 that ended.

| how to tell that a kept flood is already recorded | result |
|---|---|
| One watermark for each address: only evidence newer than the last end counts | Rejected on paper. Two servers keep different floods of one outage; if the later flood wins its slot, the earlier is lost. It also needs a special case for clocks that were set back. |
| **Each ended attack's interval** | A flood is covered only if its last evidence lies in one. A cut-off judge's flood is recorded even after later attacks on that victim. It costs about 20 bytes an end in the checkpoint (worked out, not measured). |

A span covers only floods on its own victim or inside it. For a time it covered wider ones too, since a judge that is cut off may name a /24 where the others
named its hosts. That [lost real carpets](bugs/kept-floods-lost.md). A kept flood [ends only on calm](bugs/kept-flood-ended-by-silence.md).

## A proposal may be chosen however late

A flood that ends in an outage must be recorded as begun and ended at once. Yet a ballot, once promised, can win when the quorum returns, with the flood still
marked open. Nothing can take it back. So the node proposes only while a majority answers.

| proposes while | floods at risk |
|---|---|
| always, as 0.3.0 did | the first of every outage |
| its read lease holds | those of the first 900 ms |
| **a read has ended in the last 250 ms** | those of the first 250 ms, and the first of an outage in which members answer but cannot sync |

For what remains, the verdict's old `epoch` tells a reader to wait.

## The word of a majority

The log no longer knows what a clear is, so the node counts. Each member broadcasts, in each tick, the attacks that some judge finds calm and that no judge has
seen for 1.5 s. A proposer needs its own word and enough others. I thought of letting members refuse to vote for an end instead; a voter that refuses a value
can stall a ballot that others have joined, so I did not build it.

With the count switched off, a member that could not hear one judge ended a live attack. With the 1.5 s switched off, any judge that heard less did.

## Floods with no victim

Links findings carry no size, so "a victim's attack explains it" cannot compare rates, which was my first plan. It is now: begun within 5 s, or through a
quarter as many routers. Any open attack at all would have been simpler, and would hide every whole-link flood in a busy region.

The links often speak first. On real sFlow from one and four routers they did in 6 of 16 floods, which left a nameless attack that was ended half a second
later. With a wait of 30 ms it was 0 of 28. The wait lives in the links' judge, not here.

The last attack of a region does not end while its links show a flood. Otherwise the region would clear and alarm again within a tick.

## Cost

Virtual time, four nodes in one thread, built at opt-level 2, on a shared machine.

| attacks open | one verdict, all four nodes | idle, each node | a snapshot for `/v1/attacks` |
|---|---|---|---|
| about 25 | 206 µs | 0.06% of a core | 6 µs |
| 500 | 236 µs | 0.08% | 25 µs |
| 5,000 | 386 µs | 1.2% | 500 µs |

No step of a verdict visits the open set. What grows is the list of targets, up to its 256, and the depth of the trees. Sizes are added up by a sweep four times a second.

Every verdict stores its targets whole, so that any one can be read alone. They are front-coded: a verdict with 256 takes under 640 bytes, where plain prefixes would take 1,536
for the list alone. Storing only the difference from the last verdict would be smaller still, but a page of history would then need a replay.

## What the tests found

- 5,000 ends took 20 s, because a verdict that begins nothing waited half a second however full it was. It now goes at the next tick once 50 ends and changes wait.
- Of 6,000 floods kept through one outage, 1,866 were lost when they were recorded largest first: the ends that the ledger had to forget passed older ones that still waited. They now go oldest first.
- The simulator lost a flood (seed 1310): a server that had missed an end took the next flood on that victim for part of the old attack. Without a quorum, an open attack now covers nothing for good, and an end hands back any newer sighting.
- It also found an end dated by a member that had been away (seed 14376): I had trusted a server's last sighting over its judge's word, for fear of restarted judges. And two attacks open on one victim (7730), when a slow clock made an old flood look live.
- Each of these was switched off in turn, and at least one test failed each time: keeping on disk, several floods for one victim, spans, the majority, the 1.5 s.

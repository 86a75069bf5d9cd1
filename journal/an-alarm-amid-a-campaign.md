# An alarm amid a campaign

## The problem

On [the carrier](where-the-time-goes.md), the slowest 1% of large floods spent 58 ms waiting for a fold and 99 in the commit, where the limit of both is 12. A large flood already got a small fold of its own. But it waited for the round and the slot that were under way, on servers of two cores that had two or three threads in the queue.

## The question for separate machines

After the changes to the collectors, the servers and the streams, where does a large flood's time go on the carrier, and which of its three targets are met? One machine cannot hold its 154 cores, its distances or its losses of power. [The table](where-the-time-goes.md) has the answer.

## What one zone showed

We ran one zone of the carrier on one machine: 1,680 routers, 3,336 victims, 90 timed floods, and a server and two collectors that die for 13 s. Each server had one core and a network namespace, behind a tunnel that delayed each packet by 5 ms and counted it. The machine was busy with builds, so the counts are sound and the times are not.

| a server's core, in the campaign | |
|---|---|
| Charts, saving profiles, and streams | 23% |
| The recorder, of which a fifth was glibc's allocator | 21% |
| The node, its links and the ledger | 12% |
| Fetching profiles | 10% |
| Reading reports | 8% |

So half of the work was nothing that an alarm waits for, and yet it had the same claim on the core. The counts showed two more things:

- **Profiles were most of a server's datagrams:** 3,000 to 5,500 full ones a second, from 4 s after the onset until after the end. Each member fetches each attack from both twins, each time that its age doubles, as fast as the senders' budgets allow.
- **Each slot crossed the links many times.** Every voter passed a body on, and repeated it after 10 ms unless the peer had named it, which takes at least a round trip of 10 ms. All three servers proposed rival folds of under 256 victims.

## What changed

| change | its own gain |
|---|---|
| A burst is folded in even shares over 200 ms (`fold/haste.rs`). An urgent fold takes 3 KB of other work, not 10 | The largest fold fell from 322 to 96 KB. A recorder's round at p99 fell from 37 to 43 ms to 24 or 25, together with the next two rows |
| A body of over 6 KB goes once, from its author, unless that peer has asked for pieces in the last 10 s. A server leaves folds of 64 victims to their last author | At the onset, pieces fell from 1,350 to 3,070 a second to 530 to 1,270. In the model, a slot of 40 KB crosses two links, and more than three beside a lossy peer |
| Charts, profiles, checkpoints, scrubbing and lists run 5 nicer, without the short time slice | Not measured alone |
| Profiles come at about 200 datagrams a second from each sender, the 64 largest attacks first | Full datagrams fell from 3,100 to 5,300 a second to 1,400 to 4,300. Fetching fell from 10% of the core to 4%. The recorder's p99 fell to 18 to 24 ms, together with the next row |
| A verdict's 256 targets, and a run's witnesses, are looked up by hash | They were 6.6% and 5% of the recorder |

The first figures are of a form that took a quarter of whatever waited. That drains a burst with a long tail, so the shares now go by each batch's age. A sender whose window is full gets the whole room as before, so a campaign of 100,000 keeps its pace, and a large flood amid that still waits for folds of up to 768 KB.

From a run's arrival until a server showed its verdict, in one run each:

| | half | 90% | the last of 90 |
|---|---|---|---|
| Before | 35 | 80 | 192 |
| With the first three rows | 30 | 61 | 165 |
| With all five, while other programs stalled the disk for up to 246 ms | 32 | 74 | 326 |

## What it costs

- A campaign's victims are recorded up to 150 ms later.
- The first lost piece of a long slot in 10 s costs a round trip.
- A campaign's small profiles reach the disk later, so more is lost if both twins restart meanwhile.

## What failed, and wrong guesses

- **Sixteen open questions for profiles, in place of 64,** smoothed them too. But a sender that never answers was then asked too seldom. The pace is now charged when a question leaves, at the size of the last answer.
- **An urgent fold with no other work** left the other judges' runs for a slot of their own.
- We took the long rounds after a collector's return for large folds. Those folds had under 35 KB. The time went into reviews that change nothing, and into waiting for the core.
- One commit on the carrier stood still for 200 ms, with one member dead and both others running. We suspected two members that outbid each other. In 3,000 such duels in the model the longest took 56 ms, so that is not it. A lost body is the next guess, and it is **not traced**.

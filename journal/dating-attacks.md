# Dating attacks

The code is `crates/judge/src/victims/ends.rs` and `crates/node/src/region`. Seeds are those of the code at the time.

## The problem

An attack's two dates are promised however late they are recorded. After every server had restarted, ends were dated by the restart, up to 9 s late.
That had been fixed once, by keeping each server's last sightings on disk, and it came back. Playing the stories again showed a second fault that no check
looked for: floods that began in the outage were dated 1.0 to 2.9 s late.

| story | why the kept sighting did not help |
|---|---|
| `recovery` | The disks were lost. Servers that die together keep nothing either, since they keep only once the quorum has gone. |
| `orders` | One server had kept it, and told the others only with its word on the end. Two restarted ones could agree first. Its kept floods lost the same race against a new judge's view of their last 150 ms. |

## Who remembers

| option | result |
|---|---|
| Write every open attack's last sighting to disk, all the time | Rejected on paper. It costs a sync four times a second in every attack, and still fails with the disks. |
| Record sightings in the ledger | Rejected on paper: a verdict every few seconds for each open attack. |
| Wait 250 ms for every member's word | Not built. It cures only the race, and for begins it costs the deadline. |
| Take the end from a claim's `calm_ms` | It counts from the collector's start if that is later, and is not aged while the claim waits. |
| **The collector says when it last saw the flood, and keeps an unanswered flood's start** | Chosen. It is up when the servers are not, and it needs no disk. It costs 3 bytes a claim (worked out). |
| **A server greets a peer that returns with the floods that it keeps** | Chosen too, for lone vantages, which confirm nothing and so remember nothing. |

A collector that saw the flood by itself would see it still. So a new judge takes its calm at once, where it used to wait a hold of its own, as all of a region's
judges did after a revision. In virtual time a judge that was replaced 1.9 s after a flood ended it at 4.1 s, and now does at 2.3 s, as without the restart.

An end also waited half a second after *any* verdict, so one that just missed a begin took 3.27 s with no fault. It now waits only after another end.

| stories `clocks`, `rolling`, `recovery`, `orders`, `tokens` and `maintenance`, on 8 cores | runs that held | worst date |
|---|---|---|
| before (the first four stories, six at once) | 5 of 8; `clocks` failed for other reasons | 8.9 s late |
| after (four at once) | 26 of 27; in the other a backup lacked the last verdict | 0.03 s, over the 461 attacks of the last 12 runs |

In those 12 runs no end took over 2.82 s while at most one server failed. An end still takes up to 4.2 s if a collector falls silent just after the flood, since its last claim stands for 1.5 s. And if the collectors and all servers restart together,
nobody remembers, and the end is dated by the restart.

## A flood that returns

| mistake | effect | now |
|---|---|---|
| A judge cut a long window's start at the last attack's calm | The second flood was dated up to that window's length early | If the window reaches back so far, its newest evidence dates the flood. That is late by the time that confirming took, at most. |
| Pending floods were joined if one began within 2 s of when the other was last *told* | A late record made the old flood reach the new one, which was then dated 0.6 s early (1359269, 1411037) | Only evidence joins them, unless it is cached flows. |
| A server that had missed the end kept the old flood's start beside the new one's sighting | The same (4111390) | It notes when the flood resumed, also if it hears only of its end. |
| Calm named only a victim | A cut-off judge's calm about the old attack ended the new one after 1.4 s (5031313) | Calm names its attack, and a judge drops its trace of an earlier flood. |

I had guessed that the early dates came from a judge. They came from the node.

## Stamps that cannot be checked

A server that is alone cannot tell a stamp from the future. It merged such stamps into what it knew, and found out later. Then it either dropped the whole flood
(1880578), or cut the stamp back to now, which dated an end late. Once collectors remembered ends, the second was about 35 of 100,000 seeds.

| option | result |
|---|---|
| Cut a future stamp back to now, everywhere | Built first. It made old floods look live, and a machine that had just woken cut right stamps to its stale time: 3 failures in under 20,000 seeds. |
| Count it from its arrival, by the monotonic clock | Built. It is wrong for a flood that another server passes on later (4475105). |
| Keep the judges on the last agreed time while alone | Rejected on paper. A machine that was paused would then refuse every report. |
| **Hold what is unchecked apart, and drop only that** | Chosen. Pending floods are not joined across a leap of over 2 s while that may be in the future. An open attack keeps such evidence beside the checked. Calm is ignored, since it is said again. |

If a site and its server are both 5 s ahead, and the outage outlasts those 5 s, the stamps have come true when they are checked. Such evidence is now
[dated by its arrival](bugs/stamps-that-come-true.md).

A pending flood is dropped only while a majority answers, since messages that waited out a pause can put the time back (6869414).

Two smaller rules came of the same seeds. A begin is no longer cut to the server's time, which was stale on a woken machine (5103026). And a verdict's `epoch` is no earlier than its
evidence, within the known time: a slow clock inside that width had dated ends 0.6 s before their own calm (3098822, 3307753).

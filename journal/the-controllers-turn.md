# What a route waits for in the controller

All timings are from a VM of 32 cores under a load of 100 to 160, on four cores that were ranked above the builds. A bare loop of blocking requests took 58 to 111 µs each there, against 45 on an idle machine. So compare the figures only with each other.

A script played three servers, which name 10,000 hosts within a second, at up to 1,250 in a verdict and 25,000 a second. The controller had two cores, shared with its BGP speaker. Old and new builds ran in turn, on the same three seeds, without LTO.

| ms from the verdict | before | after |
|---|---|---|
| A large flood amid those, at BIRD: median | 17, 31, 21 | 6, 7, 8 |
| the same, p99 (of some 30 floods) | 65, 99, 74 | 18, 16, 24 |
| All 10,000 at BIRD, p99 | 563, 832, 524 | 157, 149, 178 |
| At a webhook that keeps its connections, p99 | 740, 455, 381 | 293, 391, 284 |
| At one that closes each, p99 | 912, 1,003, 1,527 | 1,130, 1,004, 1,470 |
| Peak memory with a webhook, MB | 220 to 232 | 181 to 190 |
| 100,000 hosts at BIRD, one run: p99 of all | 6,460 | 5,539 |
| the same: a large flood's median, and p99 | 27, 101 | 19, 142 |

**The target of 100 ms to a webhook that closes each connection is missed, and nothing here moved it.** One run of the outside storm, with one collector and one core for each server, gave 337 ms, and its webhook was at most 38% busy.

## What changed

The changes were built in two steps, since a build took 7 to 21 minutes. So few were measured alone.

| step | change | what it showed |
|---|---|---|
| 1 | A route's row is made when the list is read, not at each of its four changes. The list is brought up to date 64 rows at a time. Saving and listing also wait while verdicts are unplanned. Grants are a sorted list, not a B-tree of 1 KB. A log line beyond its allowance is not formatted | All at BIRD: 78 to 221 ms. But the large flood's p99 got **worse**, 98 to 262 ms |
| 1 | With events under way, a turn plans 4 attacks and not 12 | Probably most of the gain with kept connections |
| 2 | Inputs go before the timer, and a turn plans 12 new sizes and not 128 | The large flood's p99 fell from 98 to 262 ms to 16 to 24 |

A profile by tenths of a second showed the cause of step 1's loss: the late floods came while the plan was taking in new sizes. A turn then lasted 5 ms and took one input, chosen at random among all that were ready, with the timer always among them. Five inputs come in each 50 ms, so they queued. The old code had the same fault.

## What stands in the way

**The webhook's thread is in the kernel.** It takes about 100 µs for a request to a closing receiver, at least 64% of that in `socket`, `connect`, `write` and `close`. It runs or waits for a core nearly all the time. Planning takes another 60 to 70 µs a route, and parsing two streams 10. On an idle machine that should be some 100 µs in all, or 20,000 routes a second on two cores in perfect balance. The peak of the verdicts needs about 18,000 a second for a p99 of 100 ms, and the receiver takes 24,000. So only several routes in one request would leave a margin, and that changes what every receiver must parse.

**No part of planning is large.** A new attack is judged three times: for what it inherits, before its grant and after it. The last of those is about a tenth of the plan's time, and page faults and `malloc` about a quarter. The plan's CPU for a route did not fall beyond the noise.

**With 100,000 victims** the plan takes some 15,000 to 20,000 a second, and a large flood waits until its whole verdict of up to 5,000 attacks has been parsed and copied into the feed. Saving takes nearly as much CPU as planning.

## Wrong guesses

- **The webhook's thread starves between the plan's turns.** It does with kept connections. With a closing receiver, smaller turns made each request dearer (84 to 90 µs a route against 63 to 81), perhaps since a trickle wakes the receiver for each, and the two cancelled.
- **A second thread for webhooks on two cores** gave a p99 of 827 and 487 ms, against 717 and 831. That shows nothing, so it was left out.
- **The two threads share one core.** Pinning them apart changed nothing.

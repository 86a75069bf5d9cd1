# What split cells cost

## The problem

The drills `wan` (on 8 cores) and `growth` (on 32) relay their samples to owners in the servers, and both were short of CPU. `growth` still fails, and `wan` does not hold reliably.

## Where the time goes

Shares of a whole drill's CPU time with the code of 0.8.0, on a machine at a load of 120 to 150. `wan` took 12 of 14 cores there. The quarter of `growth` took 10 of 12, and was still in its warm-up, which it never left.

| | `wan` | a quarter of `growth` |
|---|---|---|
| The generator's routers and senders | 26% | 26% |
| Its `sendto`, which on loopback includes the servers' receiving | 14% | 11% |
| The servers' readers | 11% | 9% |
| The owners' receivers, with their acks | 7% | 7% |
| The owners' trackers: counting; learning; weighing | 5; 2.5; 5% | 9; 6; 6% |
| Saving baselines, and replays | 2.5% | 2% |
| The allocator | 6% | 6% |

No part is large. In `wan` about a third of the time is spent by the datagram, and most of the rest waits for memory. Four fifths of the receiver's own time were three cache misses: the page, its router's feed, and its router.

**The limit.** `wan` needs about 115,000 datagrams a second: 30 relayed pages from each of 1,000 lone vantages to two judges, 20 forged link pages from each, their questions for notes, and 22,000 from the collectors. 0.8.0 sent 182,000.

## What was changed

| change | what it gained alone |
|---|---|
| [No blind repeats to a silent owner beside a sound one](bugs/one-deaf-server-tripled-the-relays-traffic.md), nor for overtaken pages | None of those repeats is left in virtual time. `wan` sends 151,000 to 171,000 datagrams a second, so others remain |
| Up to seven calm link pages share a datagram | A calm cell of 1,200 routers sends 80 a second, not 320. Each page keeps its rhythm, and a flood on all links takes the 320 again |
| The receiver asks for a page's routers before it reads the records | Its own time is 0.6% of `growth`. It was about 5% of the quarter, but on another and busier machine |
| A sweep's relayed pages go to the weighers together; flooded links' spells are in a hash table; counted links are fetched ahead | Not measured alone. The last two functions had 2.7% and 2.9% of `growth` |

## On an idle machine

32 cores of an AMD EPYC, with release builds without LTO. Each line is one run. The new code, e7a2d6b3, lacks the hash table of spells, the fetching of counted links, and mimalloc, and later code was not run. It has other work of the same day, above all encrypted reports, so these lines compare commits and not changes.

| drill | code | p50, p99 in ms | available | servers' cores | generator's | holds |
|---|---|---|---|---|---|---|
| `wan`, 8 cores | 0.8.0 | 130, 177 | 99.99% | 3.8 | 2.9 | yes |
| | new | 162, 252 | 99.98% | 3.8 | 3.5 | no: one flood of 17 was late, and readers were not served 64 times |
| | new | 153, 256 | 99.99% | 3.7 | 3.3 | no: one flood of 18 was late |
| `split-starved`, 8 cores | new | none timed | 94.4% | 4.6 | 2.3 | yes |
| `split-drowning`, 8 cores | new | 77, 84 | 93.2% | 4.3 | 2.1 | yes |
| `growth`, 32 cores | 0.8.0 | 168, 765 | 96.5% | 17.6 | 11.7 | no |
| | new | 847, never | 53.3% | 17.6 | 12.1 | no |

No run had a wrong verdict. **In these runs the new commit was worse than 0.8.0.** Earlier runs of 0.8.0 gave 266 ms for `wan`, and 1 to 2.5 s and 70 to 94% for `growth`, so one run says little. The generator took 0.4 to 0.6 more cores in `wan`, for fewer datagrams. Encryption is the likely cause, since its liars and twins now open and seal each page again. That was not measured.

## What stands in the way

1. **A generator that is a second behind stays there.** It drops the pages that judges would refuse as late. Its senders take that for loss at every owner, and spend their whole budget on repeats. In `growth` it was 4 to 10 s behind, and sent 370,000 datagrams a second. `growth` cut down to 9,000 vantages sent 30,000 to 70,000 relayed pages a second on four busy cores, where about 13,000 would do. So the drill falls over a cliff once it lacks CPU for a second, and the figures beyond that say little about the servers.
2. **`growth` has no spare cores before that.** In the failing run the weighers took 7.7 cores, the recorders 3.2, the readers 1.8 and the APIs 1.4. One unnamed iterator took 2.6, and was not traced.
3. **`wan` fills over 7 of its 8 cores.** The late flood was in the smallest region both times.

## Not built

| idea | estimate | why not |
|---|---|---|
| A spare twin sends nothing until an owner asks | 8% of `growth` | A change of twins would need a round trip, and the spare's links could not count as calm |
| The drill sends a page and its twin's copy in one call | 3% of `growth` | No time |
| A lone vantage asks for notes on its relayed pages | 12,000 datagrams a second in `wan` | No time |
| A weigher's turn follows the reader's step. Now each waits for its own 10 ms | 5 ms of a thin flood | No time |
| A key that only liars fill skips its long windows even if repeats have brought late samples | 2% of `wan` | No time |

## Wrong guesses

- We took the liars' forged floods for the largest cost, as an earlier profile had. All weighing is now a twentieth of `wan`.
- We expected the end of blind repeats to make room for `wan`. It did not make up for the day's other costs.

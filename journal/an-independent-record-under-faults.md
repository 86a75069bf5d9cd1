# An independent record under faults

A check of the promises from outside, by a model that wrote none of the code under test.

## Method

Real servers and collectors, with 20 routers that send sFlow, ran in a network namespace for 300 s a seed. Floods came about twice a second, and up to three faults at once, of 44 kinds. Clients read, streamed, searched, gave orders and changed prefixes, and all that they sent and got was recorded.

| promise | what the record is held to |
|---|---|
| A shown verdict lasts | Every copy shown equals the final ledger, which has no gap and is the same on each server |
| Readers go forward | No read, stream, list or search is behind what anyone had been shown |
| Unknown, never clear | No lease outlasts its quorum, and no clear lies in a flood |
| Verdicts are not dropped | Each flood that a collector heard is recorded once, with its dates, vectors, entrances and size |
| An answered order or change stands | It is in each later read, once |
| Liars, and the deadline | Not judged here |

The *earlier* checker is unchanged. The *extended* one adds three faults: a collector's stall of 10 s that overflows its socket, 22 s with no replies to a collector, and 16 s in which a server hears no peer. It also fails an attack that stays open for 10 s of a working cluster, is shown as ended in mid-flood, has no victim, or joins floods 3 to 4 s apart, and a region that is unknown for 6 s. Its socket is filled with samples of a vendor's own kind, so that baselines stay as they are. All 25 such stalls logged an overflow.

## Figures

The figure in brackets leaves out early ends at a crash of all collectors, and counts a carpet's parts once. The machine had three to five times as much work as cores, but no router stalled near a breach. The builds are of the hour before the fix below, and of that fix.

| checker, cells | runs | floods | faults | lost verdict, order or flood; clear in a flood; false attack | wrong details | added checks |
|---|---|---|---|---|---|---|
| earlier, whole | 4 | 2,154 | 175 | 0 | 2 (0) | |
| extended, whole | 6 | 3,085 | 207 | 0 | 8 (3) | 1 |
| earlier, split | 1 | 554 | 43 | 0 | 20 (14) | |
| extended, split | 2 | 1,093 | 70 | 0 | 1 | 0 |
| 0.7.0: earlier, whole | 6 | 3,186 | 262 | 1 | 8 | |
| 0.7.0: earlier, split | 4 | 2,151 | 163 | 0 | 18 | |
| 0.7.0: extended, whole | 1 | 529 | 29 | 0 | 3 | 3 |

The last row shows that the additions can fail: 0.7.0 had three peaks of over double after an overflow, and held attacks open for up to 21.5 s. Now the longest was 8.1 s, and the longest unknown 1.7 s.

Each breach is the product's:

- **Seven ends** are dated 1.1 to 1.6 s before all collectors stopped. The checker overstates only how much is missing.
- **Four floods were parted** by late word of an earlier onset. Three came when a collector woke from an overflow just as the quorum returned. It opened the attack under the date of its waking, and its twin's word came 2 to 3 s later.
- **One attack with no victim** and no length followed a pause of all collectors.
- **In split cells,** two carpets had their /24s beside them, and 12 vectors, entrances or sizes were wrong, most of them a neighbouring pulse's. All 20 are of seed 71005.

That seed is a hard one. Played again, it gave 30 (9) and 9 (8) wrong details with 0.7.0, 40 (15) before the fix, and 12 (9) with it. One difference may be real: each of the three new runs had one to three peaks of 2.0 to 2.3 times the truth, and 0.7.0 had none over double. They came in a pause of 15 s of all collectors, or with an earlier pulse's vector. This was not traced.

## A half-deaf owner ended attacks

No seed showed this; reading the rule for [better informed owners](judging-owners-by-what-they-heard.md) did. It let an owner miss f of a flood's entrances, so that a liar could not prevent it. But that owner also leaves out its own f loudest. So a flood through 2f routers can be calm to it, and real to its twin.

One collector lost 75% of its exports, and the other did not get router 3's. Five floods came through routers 1, 2 and 3. Router 1 then stopped showing them, as a liar may.

| build | attacks ended in mid-flood | time with no attack |
|---|---|---|
| 0.7.0 | 0 of 5 | none |
| with the rule, twice | 10 of 10 | 0.8 to 5.3 s |
| with the fix | 0 of 5 | none |

An entrance that the owner does not hear now voids its claim, for sizes too. Past 32 entrances the lists cannot show that, so it must count as many routers. The cost is that a liar who feeds only the poorer owner brings back 0.7.0's behaviour: both must agree, and close pulses can be joined. The exhaustive test had allowed the wrong end and forbidden that cost. It now does the reverse, and failed before the fix.

**Not cured, and not played:** an owner that hears f entrances only very thinly, or hears as many of over 32 routers but other ones.

**What held.** A cold or late twin overrules nothing, in all 65,536 cases of that test. With the better twin killed just before a second pulse, and 75 to 95% of the other's exports lost, that pulse had no attack for 0.3 to 3.0 s, against 0.1 to 2.3 s in 0.7.0. A clear lasted at most 0.8 s into it in both.

## Tests that were changed

These were judged by reading.

| test | verdict |
|---|---|
| The fold's histories | As strict for the older scripts. A thinned owner is excused from all checks of prompt alarms, so none covers a flood that only it sees |
| A kept flood on a removed prefix | An expected failure became a test |
| A restart in a walking carpet | Stricter for five blocks: three moments, a longer time, and no later attack. The block with a round of 4 s is now tested with no fault only, so it must rejoin when that expected failure is cured |
| An early crash | Stricter. The case of 14 s must now pass in every layout, and 9.5 s is a new expected failure |
| `young_game` | As strict. It has the same values and assertions, and now passes through the reader of old bytes |

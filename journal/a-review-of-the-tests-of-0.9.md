# A review of the tests of 0.9

A reviewer who wrote none of the code read every removed or changed line of a test, checker or scenario in the 259 commits from `72e71f10` to `4accf1b3`, and some earlier changes that were made after a failure. Where a test had become looser, its stricter form was run on `4accf1b3`. For other seeds, a temporary variable was added to each harness's own seed.

## Restored

| test | what had happened | now |
|---|---|---|
| Equal records, out of step | A wrong vector, date or size did not fail it | Any flaw that the twins lack fails it. That held in 18 scenes. `rig gate relay --runs 1000` was not run |
| A rise on a few links | It could read clear for 1.3 s | 1.16 s, which is a lease and an alarm's deadline. It took 0.97 to 1.04 s on four seeds. Only floods that walk keep 1.3 s. The unknown in place of an alarm is the design |
| `repeats_feed_no_overload` | It began to count after 61 s, in place of 11 | 11 s, which held on five seeds |
| `hosts_that_share_their_blocks...` | It named 481 of 1,000 hosts once shards ran apart, so its shard stopped running apart | It runs apart again, as in a collector. The harness had given it a quarter of a poll's work. With a whole poll's, it names all as soon as before, on three seeds |
| The tracker's shards | They ran inline, so no test of the tracker had a second thread | Inline is right for tests that bound the work. `on_real_threads_each_victim_is_named_once` is new, and passed nine runs |
| A carpet that far outgrows a busy host | A harder scene that needs 10 of 12 replaced one that needed all | The first is back beside it. The second gave 12 on 19 seeds and 11 on one, so its bar stays |
| A large cell's carpet | It could take 171 ms, and took 165 to 170 on four seeds | A new test holds it to its deadline of 160 ms on those seeds. That failed on `4accf1b3`, and passes on `b0e6d544`. Which change did it was not traced |
| Cold owners | Relayed drills and the simulator start warm, and their liars wait | Fair for a drill, which cannot give an owner a past. In `cold_starts`, a liar now forges from the first second, in three layouts |
| The carrier's judge | It left out any probe on a victim of the campaign, in silence | Such a probe opens no attack, so it cannot be timed. It must now begin during that flood and in its region, and the count is printed. This was only linted |

## The strict form fails

Each keeps its looser test, and has a `known_bug_` test beside it.

| test | finding |
|---|---|
| A carpet around a busier host | **It passes by its seeds.** At the lower rate both pieces were named on 12 of seeds 1 to 20, and on 8 of the next 20, where the bar is 9. Of those 40 scenes, 13 had no attack at all, and **28 read clear** for some of the flood's last 10 s. At the higher rate 36 were named, and none read clear. The bars stay. On seed 24 a thinly sampled /26 ended after 9.5 s, which the manual allows, so that now counts as a miss and no longer fails the test |
| One router's calls, in mining | **It passes by its seeds.** On 2 of 100 others, rules that are cut round single sampled ports drop over 1% of the calls. Its third read had grown from 144 samples to two of 168. That is no looser: the old form fails on only one of those two |
| The fold's histories | They excuse an end that is up to 15 s early. The 2,000 random ones need no such excuse, but the ten that once failed do |
| A rise that walks from block to block | It reads clear for 1.2 s |
| `steady_traffic_gets_no_name...` | **It passes by its seeds.** On seed 1002, one of some 20 others, 15 steady hosts are named when the thinning of a first start ends |
| `overrun_routers_name_floods_of_under_twice...` | **It passes by its seed.** On two of seven others, one flood of 64 has no name |

These had such a test already: the /12 at 600,000 packets a second, the walk of 4 s that a restart's test leaves out, the hole in a widened carpet, and the lifted exemption behind flow caches. Their looser neighbours held on four seeds. The widened carpet had a hole of 0.08 s on one of those.

## Other tests that pass by their seed

The tracker's and the relay's own tests were run on other seeds. These four failed there too, and were left as they are. Each bounds a time or a weight more tightly than its scene bears out. None lost a flood.

| test | other seeds that fail | how |
|---|---|---|
| `a_flood_that_0_6_0_has_named...` | 4 of 7 | The adopted flood is seen again after up to 4.7 s, where it asks for 2 |
| `and_a_small_one_that_begins_as_their_collector_restarts` | 3 of 7 | The flood has not ended after 6 s |
| `overrun_routers_name_a_flood_whether...` | 3 of 7 | It ends after up to 8.2 s, where it asks for 6 |
| `a_loud_host_or_carpet_costs_a_thin_flood_nothing...` | 1 of 3 | A sample of the thin flood is thinned or late. That was not traced |

This review ran only ten of the rig's tests on other seeds.

## The old test was wrong

- **Rates under loss.** One router's 105 s at 97% loss read 0.95 to 1.09 times the truth on five seeds, so a bound of 5% tested the dice. A new test holds eight routers and 1,000 s to 5%, with many destinations and three rates of loss. It reads 1.01 to 1.04.
- **An end at 101.9 s in place of 102.** An attack ends 2 s after its last sample, and that came as early as 99.79 s.
- **Customers' names in either case,** and a saved list in lower case. Those asserted the bugs that were then fixed.
- **Four races of real processes.** Each test assumed an order that nothing promises: of two zones' windows, of an order and a reload, of two controllers' starts, and of two recalls' answers. Each still asserts its result.

## Fair, by reading

- **CI's steps in turn.** No test or limit changed. The wrong answers of starved drills [were traced](a-starved-drills-false-clears.md).
- **The drill's checker allows for its own measured lag.** A late attack still fails the drill, by its deadline. But `tests/drill.rs` asks for no deadline, so in CI that lag excuses it.
- **The carrier matches an attack by its date.** That is stricter for victims, and every attack with no victim is now wrong.
- **Two backups are compared without their files.** `tests/runbooks/stores.rs` restores those and compares them.
- **1,200 routers in place of 1,300** fill the same eight link pages, whose heads grew. A flood's tallies may be 512 in place of 260, of 20,100 that were pushed.
- **The controller's tests** use CLDAP for NTP, whose fragment rule now yields its place as the manual says, and pings for SYNs, which now have a fixed rule.
- **The page's tests** are told what is protected, which the server now decides and the model's tests check.
- The remaining changes follow a signature or a format, or are stricter.

## Doubtful, and not run

- `lab/blackbox/crowd.py` times floods of 10 Gbit/s in place of 2, and no reason is recorded. Its figures hold for large floods only.
- The controller's test of merged rules expected the pieces of a cut rule to be tried again, and now expects no further trial. It asserts an open bug: a whole trial is not repeated.
- The known bug of a judge that loses its pages went from 92% to 94% when other draws no longer showed it. It shows in 3 scenes of 30, so a change of draws can hide it again.

## Open bugs that now have a test

| where | bug |
|---|---|
| `crates/flow/tests/all/known_bugs.rs` | A VPN's flood is booked in public; late copies count again; a header lacks URG and a short length |
| `lab/rig` | A timeout of 180 s ends a steady flood's attack; a row for one protocol's number excuses another |
| `crates/server`, `configure` | A repeated `apply` from another copy of the folder undoes a removal |
| `tests/zones` | Two zones confirm one router's number; a hub's backup lacks the traffic; a collector with an empty disk loses an outage's floods if it restarts |

The lock-out of a collector that loses its state after a rotation has none. `rotation.rs` asserts that very refusal for a stolen file, and the two files are the same, so the cure is a step in the runbook.

## A second review, from `4accf1b3` to `0ca0e5b7`

Another model that wrote none of the code read the changed assertions of the Rust tests, the checkers, the corrected copies of an independent tester's scripts, and the changes to the promises. It ran nothing, and did not read the page's tests.

### Looser, and the old form was right

| test | what had happened | now |
|---|---|---|
| Promise 3, and the judge's test of a small cell | Scattered short UDP needed f + 3 links. [Its two scenes do not give that figure](why-the-limits-are-limits.md#short-udp-on-f--3-links) | Taken back. No other promise says less than before. An end may now wait ten minutes for owed time, and promise 5 says that it waits |
| The three checkers of peaks | An end may lower a peak, as designed. But a peak that only rose had made the last one a bound on all. So an open attack could show any size, which policies act on, if its end took it back | The audit and the black-box checker bound the highest peak, though the second leaves out the size in `began`. **The fold's histories still bound only the last** |
| The audit's planted fall of a peak | It was replaced, so nothing tested that a change may not lower one | Planted again, in a change |
| A replayed carpet that widens | It ran in three layouts, and now in one, since the other two date it a second early. That is a regression | **Still looser.** Its `known_bug_` test stops at the first of those two, so lone vantages are not played, and neither is checked for holes |
| A range with under half of its limit on one side | Its SYNs went from 80% and 35% of the floor to 60% and 30%. The old scene gives a false attack in a third of draws | **Still looser,** and no `known_bug_` test has the old scene |

### The old test was wrong, or the design has changed

- **A released merged rule.** The old test asserted that hosts' own rules return, which was the bug. The new one wants none, also after restarts, and wants a rule for a new victim. It covers only a release that was previewed.
- **A slewed uptime.** The old test wanted it forgiven, and a standing queue gives the same datagrams. The new one is stricter about a false clear.
- **A shortfall** was cleared by each pause, which was the bug. The new test has more cases on both sides.
- **The fold's outages.** Two floods 2.1 s apart are now two attacks with their own figures, and late word makes one attack in place of two. One check is gone: an open attack may have a past pulse's vector until it ends.
- **The table's property test** accepts a diversion in place of a rule, but only on the 40% of seeds whose policy may divert. Those also get services on one router. They would pass a controller that diverts needlessly.
- **A liar's echo** is tested without `otherwise`, since [a liar may cause a diversion](doubt-diverts.md).
- **A GRE hub among decoys** begins 1 s earlier. It had begun on the edge after which naming it is right.
- The other changes follow a format or a move, or are stricter. The simulator's seed for a twin that died in an outage gave way to a direct test of that open bug.

### The tester's scripts

| script | verdict |
|---|---|
| The checker of relayed loads, in two copies | Fair. Both compare a first verdict with `first_began_ms`, and still report a peak that falls |
| A dismissal in a cut | Fair. A dismissal no longer gives a release, so the copy also posts that release, and expects the same |
| A damaged state file | Fair. The route may now have several lines, so the copy damages the last, and expects the same. It does not try an earlier line |
| An honest flood's blackhole, and three workloads | New, and replace nothing |

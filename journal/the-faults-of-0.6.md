# The faults of 0.6, and of runs

What was found, fixed and left open on the way to 0.7.0. Each fix has its cause, test and cost in [`bugs/`](bugs/). No single fix but [the switch](the-switch.md) has been timed; [their joint cost](what-0.7-costs.md) has, and at scale it is high. [Known issues](../docs/known-issues.md) lists what is open.

| independent tests, run by models | finds | still open, wholly or partly |
|---|---|---|
| Before the switch, on both trees | about 100 | A judge that starts just after a failover |
| The core under faults, and large cells with liars | 19 | Liars' part in a sure size; kept floods and clocks across lost disks and reboots |
| Zones, hubs and connectors | 17 | One script was judged wrong, by the author of the fixes |
| The operator's tools | 5 | The recovery with a damaged index was not played again |
| Of the first fixes to detection and the upgrade | 7, four of them regressions | Short answers can end a DNS attack whose ports turn random |
| Of the first fixes to tokens, changes and orders | 11, seven of them regressions | None |
| Routes and messages, with 569 rounds of faults | 12 | In one of 669 later rounds, the speaker got no routes |
| Clients' records at hubs and in zones, through 1,263 faults | 14 | A false attack after a pause of all servers |
| The operator's tools, with 116 random stories | 9 | Late ends after an upgrade. A restore names a row that it cannot decide |
| Of the second fixes to detection | 5 regressions | A sure size that reads low |
| Of the second fixes to changes and zones | 5, four of them regressions | None |
| Of the second fixes to routes and messages | 11, four of them regressions | None |
| The operator's tools, with real upgrades from 0.5.0 and 0.6.0 | 8 | None |
| The core, with 179 faults and 1,887 floods | 7 | The thin end of a range; one very loud sweep |
| Hubs and zones, with 764 faults | 13 | Maintenance after a move by `apply --zone` |
| Of the third fixes to changes and kept floods | 4, two of them regressions | A start with 100,000 routers takes twice the CPU; a zone that fails in mid-`apply` |
| Of the third fixes to detection | 7, two of them regressions | Short carpets in split cells |
| Of the third fixes to routes and zones | 9, four of them regressions | None |
| The core, with 130 faults and 1,682 floods | 10 | Sizes, vectors and extra attacks after an outage of a split cell's judges; a late second controller's names |
| Upgrades, the package, restores and 1,375 orders | 3, and six gaps in the changelog | Dates after the upgrade of a collector with no twin |
| Of the fourth fixes to carpets, links and approvals | 6, two of them regressions | Carpets that hop or walk; approvals across an edit of the rules |
| Of the last fixes to routes and zones | 5, four of them regressions | An edited or removed rate limit |
| Of the last fixes to detection and outages | 2, both regressions | Three games in turn alarm on whole links. That fix stays, since the false clear that it cures was worse |

**Fixes caused 40 new bugs,** and half an hour of testing each set found them. Most came from a guess that held in the fix's own scene: that a lag is a second clock, or that every difference from an export is the API's.
The last fixes to the page have had no such test. The mends of the last regressions in routes and zones were checked only by their authors, with the tester's scripts.

## What the third fixes cost

An outside load generator played c31fa108 and 8bdcdcf1 on 32 idle cores, with the same fresh seeds. Each figure is one run, so a difference may be noise. Neither gave a wrong answer.

| workload | c31fa108 | 8bdcdcf1 | limit |
|---|---|---|---|
| 10,000 hosts: from verdict to webhook, p99 | 241 ms | 293 ms, on a busier host | 100 ms |
| Two outages: the slowest fresh flood | 556 ms | 456 ms | 500 ms |
| Eight regions: the last victim | 2.66 s | 2.64 s | met |
| Many carpets: the last | 2.36 s | 2.75 s | 0.3 s |

## Causes of open bugs, found by reading

| bug | cause |
|---|---|
| Liars add to a sure size, or it reads low | One rule cannot both count a hiding router and discount a lying one. `trim::trimmed` never inflates, but reads lower still. See [the bound](the-bound-on-a-sure-size.md) |
| A collector with an empty disk misses an outage's floods | Its file has neither routers nor prefixes. Routers alone would not do, since without the list's ceilings and exemptions it would name services. No fix was built |
| The drill across sites is late, and its servers need over twice the CPU | Not found. On a busy machine c31fa108 failed it too, beside a run of 0.6.0 that passed. In a profile, the threads that weigh forwarded samples took two thirds of the servers' time, with no function over 4% of theirs. So no small change was in sight, and none was tried |

[Carpets](carpets-still-open.md) has more.

## Tests

[A review](review-of-limits-and-tests.md) checked the tests that changed with fixes, and found eight looser. Four are restored: the simulator's healing, and the scenes of the standby, the busy neighbour and the short answers. Those that then failed are expected failures.
The half-taped flood's wait and `answers_larger_than_the_room…` are restored too, and the sure size of 30 and 10 is an expected failure. The link of one class still needs 9 s, not 8. [A second review](second-review-of-limits-and-tests.md) covers later changes.

`damage_under_a_running_server_is_repaired` failed once under load. It emptied and rewrote a file that the server was reading, which by reading can count as more damage. It now flips the bit in place.
`routers_are_added_moved_and_removed` failed once, with seven times as many busy threads as cores. An alarm took 565 ms, and the region rightly read unknown meanwhile.
Two tests of `access` each failed once under such a load, and their errors were not kept.
10,000 fresh seeds of the simulator passed at 837c620d. A later sweep of 60,000 was stopped unfinished, with five failures. Three are fixed, and 93035530 and 93009280 are open.
`rig gate intervals` was replayed at 4c497423. Seeds 850003 and 850008 still record a carpet's parts beside it after a restart, and the second also ends one attack early. Seed 850004 fails once in its restarts.

The tests of zones now run one fleet for each three cores, where they ran one for each core. With twelve times as many busy threads as cores, 24 of 51 had failed, most of them before the fleet first read clear. No scene or bound changed, but the second review counts that as easing their load. It has not been shown whether they pass without that bound on an idle machine.

With eight times as many busy threads as cores, 8 of 58 tests of zones still failed, seven before the fleet first read clear. With four times as many, four tests of runbooks failed, three of them as their servers fell behind; the fourth did not print its error.
[The checker of changes](bugs/the-checker-of-changes-recovered-too-early.md) failed by chance, and an independent review accepted its mend.

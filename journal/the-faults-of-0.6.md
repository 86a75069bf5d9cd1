# The faults of 0.6, and of runs

What was found, fixed and left open on the way to 0.7.0. Each fix has its cause, test and cost in [`bugs/`](bugs/). Only [the switch](the-switch.md) has been timed. [Known issues](../docs/known-issues.md) lists what is open.

| independent tests, run by models | finds | still open, wholly or partly |
|---|---|---|
| Before the switch, on both trees | about 100 | Failovers between senders; a paused sender that joins floods |
| The core under faults, and large cells with liars | 19 | Liars' part in a sure size; a half-taped flood after a long pause; kept floods and clocks across restarts |
| Zones, hubs and connectors | 17 | One script was judged wrong, by the author of the fixes |
| The operator's tools | 5 | The recovery with a damaged index was not played again |
| Of the first fixes to detection and the upgrade | 7, four of them regressions | Very many short answers still end a DNS attack |
| Of the first fixes to tokens, changes and orders | 11, seven of them regressions | None |
| Routes and messages, with 569 rounds of faults | 12 | One of 122 later rounds lost a held route |
| Clients' records at hubs and in zones, through 1,263 faults | 14 | A false attack after a pause of all servers |
| The operator's tools, with 116 random stories | 9 | Late ends after an upgrade. A restore names a row that it cannot decide |
| Of the second fixes to detection | 5 regressions | A sure size that reads low |
| Of the second fixes to changes and zones | 5, four of them regressions | A stalled hub behind a proxy; routers' changes while another zone is cut off |
| Of the second fixes to routes and messages | 11, four of them regressions | All |

**Fixes caused 24 new bugs,** and half an hour of testing each set found them. Most came from a guess that held in the fix's own scene: that a lag is a second clock, or that every difference from an export is the API's.
The later fixes to carpets, tapes, whole links and the page have had no such test yet, and nor have the mends of those regressions.

## Causes of open bugs, found by reading

| bug | cause |
|---|---|
| Liars add to a sure size, or it reads low | One rule cannot both count a hiding router and discount a lying one. `trim::trimmed` never inflates, but reads lower still |
| A reload withdraws confirmed routes | `Case::approves` needs the same text of the rule, and every present piece to have been proposed |
| `confirm` does nothing | `approval` reads only that server's copy of the controller's report. Orders and reports of 0.6.0 lack what it needs |
| A refused blackhole goes out | `Orders::with_refusals` copies 0.6.0's empty list. A start waits only 1 s for the last report |
| A failover between senders | Only a sender at which a key has risen forwards its baseline, so the judge never sees the fall |
| A flood to an unlisted address reads clear | The fix for exempt and outbound traffic has links count only what goes to watched prefixes |
| A stalled hub sends an abandoned change on | It judges staleness only on arrival, and dates each try to a zone afresh |

[Carpets](carpets-still-open.md) has more.

## Tests

[A review](review-of-limits-and-tests.md) checked the tests that changed with fixes, and found eight looser. Four are restored: the simulator's healing, and the scenes of the standby, the busy neighbour and the short answers. Those that then failed are expected failures.
Still looser are the sure size of 30 and 10, the half-taped flood's wait, the alarm on few links and the link of one class, and from before, `answers_larger_than_the_room…`.

`damage_under_a_running_server_is_repaired` failed once under load. It emptied and rewrote a file that the server was reading, which by reading can count as more damage. It now flips the bit in place.
`routers_are_added_moved_and_removed` failed once, with seven times as many busy threads as cores. An alarm took 565 ms, and the region rightly read unknown meanwhile.
Two tests of `access` and `an_attack_lists_the_orders_that_stood_when_it_began` each failed once under such a load, and their errors were not kept.
10,000 fresh seeds of the simulator passed at 837c620d. Seed 81000888 fails with `--real`, and is not traced.

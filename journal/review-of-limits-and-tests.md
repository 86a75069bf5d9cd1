# A review of new limits, changed promises and changed tests

This is an independent review, run by a model, of the changes from 6e348802 to a83a380a. It read code and diffs, and built and ran nothing. So each cure below is argued, not tried.

## Limits

A row stays a limit only if the review found no cure. What it refuted is now in [known issues](../docs/known-issues.md), with no new tests.

| row | verdict | reason |
|---|---|---|
| Liars add a third to a sure size | Refuted | `trim::trimmed` counts the f largest as nothing, and never passes the honest sum. It reads low, but the promise allowed that and forbade inflation |
| A crowd within a second or two hides a carpet | Refuted, but for the same moment | 400,000 packets a second give some 100 kept samples a second, which date an onset to about 0.1 s. The wider gap comes from the steps of 0.6 s and the factor of 8 in `rose_apart` |
| A slow ramp is learned | Refuted for days five to eight | The bound waits a week for fear of a weekend. Any three days hold a working day, so with two days set aside it can start on the fifth. A ramp of days stands |
| The usual mix needs most links | Refuted | In a failover from another cell, that cell's links lose as much or fall silent, and the servers hear both. Only a failover from unwatched routers gives the same samples |
| Short UDP needs a quarter of the links | Stands | A game's players can be as scattered as a flood's addresses |
| No witness under 20,000 packets a second | Refuted | That is the constant `HOST_FLOOR_PPS`. One small service goes to a few addresses, and a flood with no victim to very many. The samples show which |
| A cache with no durations inflates peaks | Refuted, but for its first records | Its long flows return at one steady interval. `shows_cache` asks instead for two neighbouring counts that differ by under 8, which one flow alone, or counts that are scaled up, never give |
| Full TCP segments | Stands | An upload gives the same samples for that long. But 1,536 samples take 4 s at the row's rate, which it now says |
| A short flood that ends a silence | Stands | Six times the traffic for 2 s, after 3 s of none, is the backlog of a crowd of 2.4 times. Unknown is the true answer |
| A clock that loses time | Stands | The datagrams are a queue's. A ping would clear the path, but not a queue inside the router. The longer wait is a change for the worse, so it is a known issue too |

## Promises that were weakened

| change | was it listed? | now |
|---|---|---|
| Liars cannot "choose" a sure size, where they could not "inflate" it | As a limit | Known issue, changelog and threat model |
| An uneven flood's sure size reads low with f = 1 too: figures of 30 and 10 give 20, where they gave 40 | Only in the changelog | Known issue |
| An alarm on few links waits 500 ms, against a deadline of 150 | As a known issue | Changelog too |
| The usual mix on few links was taken out of promise 3 | As a limit | Known issue, and the promise says so |
| A flood to an unlisted address raises no alarm on whole links | Only as a fix | Known issue and changelog |
| A slewed router is late for hours, not 15 minutes | As a limit and a fix | Known issue and changelog |
| A liar raises the samples that a flood needs by all that one sample explains, not by "a few" | No | Known issue |
| A kept flood on whole links reaches the disk after 5 to 30 s, not a quarter of a second | No | Known issue |
| Full UDP from port 80 needs 16 sources, and a narrowed carpet ends later | Not as changes | Changelog |

## Tests that are looser

None of these was mended, since the review changed only documents.

| test | what was eased | what would be as strict |
|---|---|---|
| The simulator's `healing.rs`, in f0e44a86 | One seed failed on a slot in flight. Now any relapse of a healed cluster gets 500 ms, even `reads unknown` or `is down`, and gets it again each time, up to 13 s past the deadline in runs with faults. That could hide the known moment of unknown after an attack | Give the new grace only to `lacks slots` and `is not where the streams are` |
| `a_hiding_router_of_a_guard_across_cells_does_not_pass_for_a_standby` | Its flood grew from 4 s to 8 s, because the first read 13% low where 12% is allowed. The added real standby is a gain | Keep the flood of 4 s as an expected failure |
| `a_busy_host_hides_no_carpet_on_the_addresses_next_to_it` | Its carpet begins at 90 s, not 30 s, so the block has three times as long to learn. Its journal entry does not say so. It has more layouts | Also play the onset at 30 s |
| `a_size_counts_a_hider_and_an_inflater_as_their_neighbours` | The case of 30 and 10 was dropped, and would now give half of its 40 | Keep it as an expected failure |
| `traffic_that_would_explain_a_flood_does_not_end_it_until_it_falls` | The short answers join at 45 s, not 40 s. All else is stricter | Also play 40 s |
| `a_flood_that_needs_a_tape_and_the_live_pages_of_another_sender_is_recorded` | The record may take 20 s after the cut, not 10. It gains a check of the peak | Keep the scene of 60 s, or record the wait as a cost |
| The judge's `a_hostile_class_needs_no_quarter…` | It pins a wait of ten ticks as right, and the known issue has no failing test | Add an expected failure at 150 ms |
| The score's `a_link_that_has_always_been_mostly_of_one_class…` | It learns for 10 s, not 8. That follows from a documented change, in which such a link is first a witness | Nothing, if that cost is accepted |

## Tests that are as strict, or stricter

| test | reason |
|---|---|
| The node's `haste.rs` | Every old case keeps its 20 ms, and there are twice as many. Only the new case at 25 ms gets 25 |
| The two tests of a quarter of an hour, in `slews.rs` and `missing.rs` | They are reversed with the behaviour, towards no clear. Their slews are kept, and one adds a case. They no longer ask for a recovery without an operator |
| The delay of ten minutes, in `slews.rs` | It checks the old span and 20 minutes more |
| The rig's ten minutes with all baselines lost | Its successor has the same faults, adds 60 routers, and wants clear after 18 s. It also stands for the score's deleted limit |
| The judge's two tests that went from SYNs to short UDP | They keep their counts and times for the class that still has that rule. SYNs are pinned at 8 and 9 witnesses |
| The score's flood after a silence | The old failing case now passes, also with sampling |
| The score's slow ramp | It ends at four times the week's peak, where it ended at five times a level normal. A young link stays an expected failure |
| The score's cold link | It now supplies the judges' alarm itself, but the rig plays that with real judges |
| Exempt traffic, an outage of the judges, a removed server | Each expected failure has a passing successor in the rig's `links.rs`. The server is killed for good there, and not removed |
| `thin.rs`, `sweeps.rs`, `unreadable.rs`, `edits.rs`, `outages.rs`, `bounds.rs`, and the carpets' `names.rs` and `revisions.rs` | Their old cases have the same or tighter bounds, and the same or more seeds |
| The controller's model | Seeds and random draws are the same. It approves fewer blackholes, which does not touch the diversion of seed 3,294 |
| The controller's approvals and notifier | The refused order is checked after both kinds of start. Other old assertions are unchanged |
| Later maintenance in `tapes.rs`, and the collector's `calm.rs` | Their scenes and assertions are unchanged |
| The resent release | It moved to real processes, with both old cases and a third |
| The hubs' orders and stories, `damage.rs`, `provision.rs`, `administration.rs` and the page | They add cases, or follow new wording. The resent order now has its `resend_key`, and the case without one is a known issue with no test |

## Older changes

These are the tests that [the faults of 0.6](the-faults-of-0.6.md) lists. For most, only the last change was read.

| test | verdict |
|---|---|
| The controller's model, in dd04556a | Stricter on confirmations and refusals, but less independent. What it expects after a start now depends on the controller's own last report, so a wrong report can excuse a wrong route |
| `an_open_attack_gets_the_general_policies…` | Reversed, as exact, and as the manual says. An edit of the list can now turn an open attack's diversion into a blackhole |
| `answers_larger_than_the_room…` | Looser. One answer is over the room's size, where four were. Another test has newcomers wait. It has since been restored with four, at once and in turn |
| `whatever_liars_put_on_tapes…` | It allows 13.5 s for 10, but asks for a later stage. It still allows no run |
| `judges_that_restart_end_an_attack…` | Stricter: the end is due by 56 s, not 63, and its date is checked |
| `a_token_that_init_wrote…` | Narrower, since a role can no longer change. It asserts the same rights |
| The notifier's four, `apply_keeps_the_rows…`, `a_retired_collectors_id…`, `a_copy_of_the_folder…`, `a_lost_slot…`, `history_reads_every_page`, `while_a_zone_is_cut_off…` | As strict, for behaviour that was changed on purpose |

## Not reached

- The node's `Fleet`, and the changes to the harnesses of the rig and the zones.
- The two binary fixtures of the collector that were written anew, and the tracker's `snapshots.rs`.
- The successor of the test of drained routers.
- Whether the old scenes of the looser tests fail today.

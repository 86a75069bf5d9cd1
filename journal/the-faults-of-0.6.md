# The faults of 0.6, and of runs

What was found, fixed and left open on the way to 0.7.0. Each fix has its cause, test and cost in [`bugs/`](bugs/). Only [the switch](the-switch.md) has been timed. [Known issues](../docs/known-issues.md) lists what is open.

| independent tests, run by models | finds | still open, wholly or partly |
|---|---|---|
| Before the switch, on both trees | about 100 | Failovers between senders, exempt traffic on whole links, QUIC from port 80; FRR's loss of Flowspec rules, which is not traced |
| The core under faults, and large cells with liars | 19 | 13 |
| Zones, hubs and connectors | 17, of which four may be by design | A new zone's orders. Those on routes with full or empty disks were not all played again |
| The operator's tools | 5 | The recovery with a damaged index was not played again |
| Of the fixes to detection and the upgrade | 7, four of them regressions | 3 |
| Of the fixes to tokens, changes and orders | 11, seven of them regressions | A token that 0.6.0 revoked, and narrower forms of six others |

**Fixes caused eleven new bugs,** and half an hour of testing each set found them. Most came from a guess that held in the fix's own scene: that a lag is a second clock, or that every difference from an export is the API's.
The fixes to routes, notifications, tapes, edits of the prefix list and the page have had no such test yet.

## Causes of open bugs, found by reading

| bug | cause |
|---|---|
| Short answers end a DNS attack | `large_answers_pps` lets later short answers excuse large ones that never fell. It came with the fix for a busier resolver that held an attack open for good |
| Liars inflate the sure size | `trim::size` clamps the liars to the loudest honest figure, and raises the f smallest to it too |
| Liars end a silent attack | A run lists its 32 loudest witnesses, of which 25 can be liars. An adopting tracker then finds too few silent |
| Carpets in pieces; liars choose a part | Each node of the address tree is trimmed by itself, which takes a larger and noisier share from a narrow one |
| An upgrade blinds busy hosts | A baseline under five minutes old migrates with no lengths, so every length gets all of it |
| A busy host under its ceiling is misdated | `set_limits` drops a volume flood's baseline once that reaches the lasting rate |
| A failover between senders | Only a sender at which a key has risen forwards its baseline, so the judge never sees the fall |
| Drained routers | Only their baselines offset the others' rise, and those stop counting with their routers |
| Exempt traffic on links | The links' counts know no prefixes. Leaving it out would make the end of an exemption look like a rise |

## Tests that changed with a fix, and await an independent check

[A review](review-of-limits-and-tests.md#older-changes) has since read all but the node's `Fleet`.

- The controller's `plan/tests/model.rs`, and `an_open_attack_gets_the_general_policies_if_its_prefix_passes_to_a_customer_with_none`, which is reversed.
- The notifier's `messages_wait_in_order…`, `a_junior_controller_sends_only…`, `a_refused_recipient_is_reported…` and `mail_and_its_password…`.
- `judges_that_restart_end_an_attack_whose_flood_is_over` and `whatever_liars_put_on_tapes…`.
- `a_token_that_init_wrote…`, `apply_keeps_the_rows_of_the_api…`, `a_retired_collectors_id…`, `a_copy_of_the_folder_that_drew…` and `a_lost_slot_that_turns_up…`.
- `answers_larger_than_the_room_reach_their_readers`, `history_reads_every_page` and `while_a_zone_is_cut_off_a_new_token_works…`. The node's `Fleet` now sends idle pages, as collectors do.

`routers_are_added_moved_and_removed` failed once, with seven times as many busy threads as cores. An alarm took 565 ms, and the region rightly read unknown meanwhile.
Two tests of `access` failed once under a still higher load, and their errors were not kept.

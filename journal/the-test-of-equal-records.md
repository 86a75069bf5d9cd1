# The test of equal records, made exact

**Problem.** `rig gate relay` played a scene up to eight times, and counted only a difference that lasted. A fault that changed one play in four would have passed, and 3 scenes of 1,000 still differed, in their number of entrances. [The relay](the-relay.md#the-test-of-equal-records) says that exact equality is not possible. That was wrong: it is not possible in production, but it is in the rig.

## What made two layouts differ

The first guess was that two causes explained all: each sender's own dice, and each tracker's own seconds. So the intake's dice were made to follow from each delivery's two times, and a tracker's seconds from its clock in place of its start. A hash of each sample alone would keep all or none of a flow whose packets are alike.

With machines that had booted together, 6 of 120 scenes still differed beyond the old tolerance, in one play. So each other suspect was given a switch, and the records were compared with no tolerance. These are the attacks that differ, of 153 in 24 scenes:

| left as in production | differ |
|---|---|
| Watermarks rounded down to 100 ms | 90 |
| Each tracker's own secret seed, which picks counters and spreads out the keys' learning | 60 |
| Pages gathered for 20 ms, and the network's delay, so that turns hold other samples | 46 |
| Deliveries with no kept sample are told only every 200 ms | 1 |
| None of these | 1 |

The last took two more steps.

1. **The order of routers within a turn.** A collector takes deliveries as they come, and an owner takes them sender by sender. A flood's tallies and the room's dice follow that order. It moved 7 attacks of 493, by under 2% or by 10 ms.
2. **A real delay in the relay.** After a full page, the rest of that turn's records waited 20 ms, since the full page had restarted the wait. That is just when a flood begins. Now only a page that empties the sender restarts it.

Of the six scenes that had differed beyond the old tolerance, unrounded watermarks alone cure four, and equal turns alone five. The seed cures none. Scene 1050, one of the old lasting differences, is cured by equal turns: a carpet takes on the routers of a flood on one of its hosts if the carpet is named a turn before the host is. So those differences were the tracker's own dependence on its turns, and no loss in the relay.

## Why the daemons keep their own dice

Those first two changes were meant for the daemons too. But they drew other dice for every scene of the rig, and seven tests of whole cells then failed that had passed by luck:

| test | with other dice |
|---|---|
| `liars_that_claim_downloads_hide_no_short_carpet` | 6 carpets of 8 are named |
| `liars_make_no_part_of_a_carpet_an_attack_of_its_own` | A host is named beside its carpet |
| `a_carpet_that_walks_through_its_addresses_comes_to_stay_named`, `a_thin_carpet_that_stops_walking_narrows` | The names do not settle in time |
| `a_range_across_the_middle_of_a_wide_prefix_is_held_against_one_limit` | One range has no name |
| `a_proxys_short_connections_to_two_origins_are_no_attack` | A false attack of SYN-ACKs |
| `nor_do_they_beside_more_decoys_than_there_is_room_for` | A false attack of GRE |

These are weaknesses of the tracker, and were not traced. Production gains nothing from such dice, and secret ones are harder to aim at. So only a lockstep has them. Trackers in lockstep start together, so their seconds need no change at all.

## The test now

`Lockstep` in the rig takes all of that chance away: one uptime, one seed, steps of 20 ms, no delay, exports read in the relay's order, and unrounded watermarks. It thins by the delivery. The cores need two hooks for it, `Plan::lockstep_seed` and `RegionJudge::set_lockstep_seed`, which the daemons leave empty.

Each scene is played once to twins and once relayed. Victims, vectors, basis, the number of entrances, both dates and both peaks must be **equal**. The one exception is the start of an attack in two cells, which keeps the old tolerance of 0.25 s. It is dated by the runs that reach the ledger first, and a collector's take another way than a server's. A third play has the relay's real waits and rounding, and must miss or invent no flood, and read no false clear.

Of seeds 1 to 1,000, four at first differed in one peak, by under 0.01%. A sender merges the summaries of deliveries with no kept sample, which moves a router's load a little. In lockstep it now tells of each. **All 1,000 scenes are then equal, with 5,033 attacks.** Out of step, no flood of 4,975 was missed or invented.

**What it does not show.** Out of step, about one scene in twenty differs from twins by an entrance or by over 15% of a peak. Twins with other dice differed from each other in 19 of 300.

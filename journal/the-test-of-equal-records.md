# The test of equal records, made exact

**Problem.** `rig gate relay` played a scene up to eight times, and counted only a difference that lasted. A fault that changed one play in four would have passed, and 3 scenes of 1,000 still differed, in their number of entrances. [The relay](the-relay.md#the-test-of-equal-records) says that exact equality is not possible. That was wrong: it is not possible in production, but it is in the rig.

## What made two layouts differ

The first guess was that two causes explained all: each sender's own dice, and each tracker's own seconds. Both were removed, in the daemons too.

- **The intake's dice follow from the delivery:** from its two times, to the nanosecond, and its first sample. A hash of each sample alone would keep all or none of a flow whose packets are alike.
- **A tracker's seconds are its clock's,** and do not count from its start.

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

## The test now

`Lockstep` in the rig takes all of that chance away: one uptime, one seed, steps of 20 ms, no delay, exports read in the relay's order, and unrounded watermarks. The cores need two hooks for it, `Plan::lockstep_seed` and `RegionJudge::set_lockstep_seed`, which the daemons leave empty.

Each scene is played once to twins and once relayed. Victims, vectors, basis, the number of entrances, both dates and both peaks must be **equal**. A third play has the relay's real waits and rounding, and must miss or invent no flood, and read no false clear.

RESULTS

**What it does not show.** Out of step, about one scene in twenty differs from twins by an entrance or by over 15% of a peak. Twins with other dice differ from each other as often.

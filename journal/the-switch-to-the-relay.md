# What is left of the switch to the relay

[The relay](the-relay.md) runs in the rig, with owners in its servers, rings and replays. The daemons still forward. The rig's shells are the model for theirs:

| shell | file in `lab/rig/src/program` |
|---|---|
| A sender's | `collector/relay.rs`, through `Collector::poll_relaying` |
| A server's groups | `server/relayed.rs` |
| One group, with its replay | `server/relayed/group.rs`. It does no I/O, and belongs in `owner` |

## What the rig's older tests say

To run them relayed, set `deployment.relay` in `Scene::deployment`. Of the 72 tests of `forwarding`, `hearing` and `tapes`, 39 failed with no replay, and these 8 fail with it. One known bug of the tapes no longer shows.

| test | cause | step |
|---|---|---|
| `a_liars_decoys_are_unconfirmed…` and `liars_forge_nothing…` | The rig's owners drop unconfirmed floods | 2 |
| `a_judge_that_goes_deaf…`, `so_does_one_whose_server_dies` | An end is shown 0.7 to 1.3 s too late. A deaf owner's run stays active until its watermarks pass the silence, after 3.5 s. The second is not traced | 2 |
| `a_judge_that_hears_few_of_the_senders…` | An owner that hears 3 routers of 8 joins three floods, though two that hear all are calm. It stays with the fold's comparison of owners, probably since this one is as well informed on its own witnesses | The fold |
| `tapes_meet_though_their_judge_restarts…` | A restarted owner forgets which senders it had missed | 4 |
| `the_collectors_of_a_large_cell…` | Named after 160 ms, where 151 are allowed. A page waits up to 20 ms | 1 |
| `nor_while_they_lack_the_rise_of_a_guard` | The clear before a cut ends 64 ms sooner | Change the test |

Of 209 tests of `tracker` and `carpets`, run once before the replay existed, two missed a window by under 0.1 s, and four known bugs no longer showed.

## Steps

1. **The sender.** Give each relayed cell a `Sender` in place of its weigher, and call `take` and `poll` where `weigh` is called.
   - It has a bucket of its own. `Channel::spare` must give it that share, or the two together exceed the budget. The rig gives it two thirds.
   - A cold link is told of its victims' packets by the tracker beside it (`Weigher::flooded`). A relaying sender has none, so a cold link would learn a flood as normal. The owner must tell it, or it must not learn during an alarm.
   - `Feeds::relay` drops all notices. Keep the receipts of regions that it has left.
   - Send a page at once when a destination recurs in it. A calm sender could then gather for longer than 20 ms.
   - A collector that owns its cell copies its whole stream before the guards' filter. Filter first.
   - A sender is made anew when its routers change, which loses up to 3 s of repeats. The ring has them.
2. **Owners in the servers.** Put a `Group` where `Trackers` has an `Assembler`.
   - The authenticator must pass `Relayed` and `Recalled`. Do not hold those against the replay window, and do not drop them as late: a paused server's sockets are a backlog. Refuse stamps from the future as now.
   - Give `Receiver::on_page` the kernel's arrival time.
   - Keep `RunLease`, and give no turn while `Receiver::poll` gives nothing. A deaf owner's runs are then unheard within 2 s.
   - A cell's calm counts until the earlier of `Owner::calm_until` and `Receiver::heard_until`, and not while runs are held. Its watched time is `Findings::watched`, which the rig drops. Pass unconfirmed floods to the judge's list.
   - Date the maintenance for a replay (`Tracker::set_dated_maintenance`). The rig's second instance knows of none.
   - A split cell with a spanning guard feeds two receivers, and only one ack can be sent. The rig sends the cell's.
   - `Receiver::heard_until`, `awaits_gap` and each round walk all routers. That is fine for 1,250, and was not measured for 10,000.
   - The sender takes an owner that never answers for a lossy one. With two owners among three judges, tell it which.
3. **Baselines.** Save each group's snapshot every 5 s, with `Owner::baseline_dates` by the cluster's clock, and offer it at a start. Other owners' copies can be offered in the same way. A server is ready when its owners are warm. The rig never tried a cold owner beside an open attack.
4. **Replays that outlast a restart.** Save, for each sender, until when it has been weighed and those runs are on disk, and give that to `Gaps`. The rig saves one time for the group. List what is older than `Ring::reaches_back_to` as unwatched, which no message carries yet. A replay runs to its end in one call, so give it a budget of work. A revision that changes a group's senders forgets what they had missed.
5. **Ring files.** `Ring` takes any bytes, so a file that is mapped, or written slot by slot, will do. State its size in the sender's file: a calm router of 60 samples a second needs about 6 MB an hour. Its slots and records then become a stored format, which needs a version and a fixture. Dates must not go back, so take them from the sender's `OwnerClock`, corrected as an outbox's are. A ring is read with a checksum for each slot, once at a start.
6. **The tapes of 0.7.0.** Read each with today's reader, moved to `migrate`, and write its samples through a `Sender` into the ring. Those are only the keys that rose, so a tape's time must not be learned, and a second instance never saves what it learns. Upgraded owners are cold, and a replay needs baselines: either take the tape's own, or play it once they are warm.
7. **Delete** `forward/`, `Duty::Forward` and the two judges' duties, `Listed::forwarded_share`, `Playback::skip_to`, `Calm`'s `risen_ms`, the kinds `Samples` and `Weighed`, and `Scene::relayed`'s other branch.

## The test of equal records is weaker than its name

`rig gate relay` plays a scene up to eight times, and counts only a difference that lasts. It was loosened to that after it had failed, and 3 scenes of 1,000 still differ. A second reader found that it is not as strict as equal records: a fault that changes one play in four would pass, unless it misses or invents a flood. The excuse is real, since twins differ from twins in 19 of 300 scenes. But its causes can be removed: thin by a hash of the sample in place of each sender's dice, and count a tracker's seconds from the stream's clock in place of its start. One play can then be compared exactly. Do that before the switch.

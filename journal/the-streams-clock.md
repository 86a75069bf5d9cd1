# The tracker runs on its stream's clock

## The problem

A paused collector read its sockets, and gave the tracker the whole backlog in one turn. Those samples were all late, a backlog of over 65,536 was thinned, and each router's watermark passed the pause in one step. The tracker has code for such a stall, and it mostly gave the right victims. But a pause of 15 s changed what it recorded: in the scene of `a_pause_changes_no_run`, a carpet of 991,000 packets a second read 749,000, and a short one 415,000 for 515,000.

The relay needs the same thing for another reason. An owner that was deaf for 2 s gets those 2 s at once.

## What it is now

- Each event of a `Stream` carries the time at which it arrived. The kernel stamps datagrams, so that is right for a backlog too.
- While a stall's backlog is read, each router's decoder gets the ticks that it missed, between its own datagrams. Sockets are read one after the other, so only a router's own order is known. A silence gets 64 ticks at most.
- `Playback` deals the backlog into slices of 20 ms, and the tracker is polled at the end of each, with that time as its present.
- The owner gives out no run, and vouches for no calm, until it has caught up. Notes, handovers and new prefixes wait too, since they tell of the present. A handover that was adopted 10 s in the past would find no flood.

A stall is a wait of over 500 ms, which is where the tracker begins to call a sample late. Under that, a turn takes all that has come, as before. So an overloaded collector gets no extra polls.

## Options

| option | why not |
|---|---|
| Sort the datagrams by arrival before decoding them | It needs a second copy of all sockets. Decoded samples are a tenth of that. |
| Play every backlog at full precision | A tracker that is 90% busy would take nine times the pause, and name no new flood meanwhile. The lag is instead made to shrink to nothing within 1 s. Turns then grow, and the stream thins those that are too large. |
| Play it for senders that forward, too | Tried. `paused_senders_do_not_learn_a_flood_that_is_too_old_for_their_live_pages` read 76,000 for 100,000. A forwarder tapes a stall from its tracker's logs, and a tracker that has played the backlog has learned from them. Those senders still take a backlog in one turn (`Playback::skip_to`), which goes with forwarding. |

## Evidence

`a_pause_changes_no_run` plays eight floods on four seeds, with no pause and with pauses of 0.9 to 18 s. It fails with the playback switched off. No other test of the rig was changed. With the moves into `stream` and `owner`, the collectors of 60 calm routers take 24.12 billion instructions for 24.07. On real processes, three outside cases of paused and stalled senders were right, once each.

## What is left

- The tracker's own code for stalls (`are_marks_stale`, `WAKING_MS`, `woke_at`) is still reached: by forwarding senders, by a backlog that is hurried, and after a lull of 10 s. So is the outbox's `is_waking`.
- What the sockets did not hold is lost, as before. It reads as a silence of all routers.
- `stream` imports `rule`, for the floor that its thinning is measured in. The review of the layout wanted the other order. `Prefix`, the dice and `Listed` lie in `stream` because the intake needs them.

# What a restart forgets

A restarted tracker goes on from two summaries: its baselines, and a handover for each open flood. Each fault here is something that neither holds. Replaying the last seconds' samples would cure most of them at once, so each cure below is kept small.

## A flood that a cold owner has learned

**How it showed.** A tracker starts cold in a GRE flood of 200,000 packets a second, which could be a service, and learns it. Its twin dies 60 s later. The tracker held the handed flood against its own baseline, and reported it absent after 2 s. It also missed the victim's next flood.

Collectors seldom get there, since they fetch their twin's baselines or are handed the flood at once. Four scenes with wiped collectors passed before any change. An owner with no such source would.

| option | verdict |
|---|---|
| Always take the former owner's baseline | A warm twin could no longer end an attack that a stale one has raised on a service |
| Hand every open flood to every new owner | It does not help one that no server reaches for 16 s |
| Say in the handover when the flood began | Chosen. It costs six bytes, and nothing stored changes |

The tracker forgets the flood's classes if it has no baseline from before that onset, and its own is both three times the former owner's and a third of the flood. It forgets them in the blocks around the victim too, peaks included. A wrong clock can only give the old behaviour, or the former owner's baseline.

**Not cured.** If the flood ends while the warm twin lives, nothing is handed over, and the cold owner keeps what it has learned.

## An early restart

Routers were saved as warm once the keys that are not followed had been quiet for 6.4 s, which is 11.4 s after a first start. But the rule takes any mean of 2 s, and doubts it accordingly. With that bound the save at 10 s is enough, and a clean stop from 7 s on. A test has 40 standing hubs beside the flood, and none is named.

**Not cured.** A crash before 10 s is a second first start. A victim that was busy from the start stays cold until it has learned 2 s, at about 13 s. Learning the log ahead of time into the snapshot was dropped on paper: a thin flood that needs the longest window would be saved as normal.

## A carpet that walks

The new owner first reviewed it after 250 ms. Its 25 samples then lay in one stretch, and were too few to show motion. So that stretch was released, and the carpet ended for lack of samples.

For its first longest window, an adopted carpet now holds its samples for up to 2.5 s before it releases a part. Hosts are released at once. A part to which a carpet narrows just then is named that much later, inside an open attack. Taking every adopted carpet to be moving was dropped, since a flood on one part would revive a carpet that has ended.

One of the old test's six carpets failed for another reason. With a round of 4 s it is named as two halves, each calm for just the 2 s that end an attack. Those end by luck with no fault too.

## The gate's failing stories

A story's first minutes do not depend on its length, so `--minutes 2` repeats an early failure in seconds. In `rig gate intervals`, seeds 850003 and 850008 recorded a carpet's /24s and a host twice. Both follow a *pause* of one twin, at about 64 s, and not a restart. Both whole stories now hold in their restarts. The likely cure is that the tracker runs on its stream's clock, though that was not tried by itself. Seed 850004 already held with 0.7.0's rule.

Seed 850008 still fails once in its outages, as `EndedEarly`. Two of three servers are down from 7042.6 to 7092.8 s, and a flood on 10.222.155.156 lasts from 7074.5 to 7112.5 s. Its own attack has the right dates, and no address has other intervals. So some other attack that covers it is probably shown as ended just before it is shown. That was not traced.

## Still open

| fault | attempt |
|---|---|
| A carpet's parts beside it after a pause or restart | 36 more scenes of 12 carpets, from /26 to /16, with a twin killed, wiped or paused for 1 to 19 s, recorded nothing beside them |
| A slow carpet's date | Not built. Twins thin blocks with their own dice, and a restarted one has another baseline |
| An end before the last sight, when all collectors crash | Not built. A last sight is neither sent nor written, since that would cost a write for each flood and second. The fold takes the last heartbeat less the run's end delay. A heartbeat could state the oldest last sight of its owner's runs |

# Who listened to a gap, and when a flood was last seen

This follows [the rule for better informed owners](judging-owners-by-what-they-heard.md), which broke a promise in 20 of 20,000 thinned histories (`sweep thinned 100000 20000 3`). All 20 were read this time. They had six causes, and only two were that rule's.

| cause | histories | cure |
|---|---|---|
| A poorer run was taken for no evidence against any short gap, even if nobody else had heard that gap | 3 lost | A run says for how long its owner had listened before it |
| A poorer run that came late filled a gap which its twin had heard | 3 joined | The same figure |
| After a crash, an active run's last sight was guessed from its end delay | 2 lost | The outbox's file has the last sights |
| A thin run kept its old size through a long lull, and another vector's was added to it | 6 too large | The tracker lowers the outline of a flood that has surely fallen by half |
| A thin owner lost its disk or was cut off before it could tell of an end | 4 lost | None: see "What the check excuses" |
| A peak was recorded from a size that later word corrected | 2 too large | None: a peak never falls |

## Listening

`Hearing::listened_ms` is the time before the onset in which all but f witnesses had no silence. `fold/lulls.rs` lets a run skip a gap only if another owner of its group listened to all of it, or the run's own outline has a pause there. It replaces both the chain of pulses in `informed.rs` and the timeline's allowance for an unseen lull.

| where to keep it once the attack has ended | why not |
|---|---|
| Nowhere: decide while both runs are held | A poorer owner that was cut off comes later. That was seeds 1601 and 100710, which need opposite answers |
| In the log of watched times | The poorer owner watches too |
| One figure for the attack | Another group's owner, or the poorer one's own run of another vector, would vouch for the gap |
| **With the ended attack, by group and owner** | Chosen. It is stored only if the victim's last attack ended within 32 s, so a campaign on new victims stores nothing |

Two mistakes on the way, each found by the sweep:

- An attack of another vector inside the gap cut the chain of calms short (106410, with no fault but the thinning). The listeners of held runs now count first.
- The margin for errors of dating was applied to a known return, so a pulse of 0.6 s that only the poorer owner saw was lost (101782). It applies only to the end of the calm. This one showed only after the check's excuses had been narrowed.

An owner that had not been listening has also missed the onset. Its run now waits up to 200 ms for its twin's, as late word does. On real processes, a collector that woke just as the quorum returned had parted floods that way.

That wait showed a false clear of 0.09 s in relayed cells. A region may read clear for half a second after a flood is heard of, so that no onset blinks unknown. But that also held where the region had been unknown, and its links' calm came back together with the flood. A collector's calm waits for the ledger's alarm, and an owner's in a judge did not. The grace now needs calm from before the flood was heard of.

The fold's rules for a judge that found a flood only afterwards went with forwarding. They were for a returning judge that was sent a few merged samples. An owner now gets all or says how few, and the rule above covers it.

## Last sights

With each size, a tracker tells its outbox how long the run has lasted. The file notes when a flood goes missing, with its last sight, and when it goes on again. A restored run that was going on is dated half a second before the last frame, or at most a second after the newest sight of any run if the trackers had stood still.

| option | why not |
|---|---|
| The oldest sight in each frame | In a campaign some flood is always ending, which would hold all others back by 2 s |
| A version of the run when its flood goes missing | One more entry in the ledger for each flood, and for each lull of a thin one |
| Every sight, in about 4 bytes | Built first. A judge with many steady floods wrote six times as much as one with few, which a test forbids |

## A fall that is told early

Once the outline fell at once, `traffic_that_would_explain_a_flood…` ended an attack in mid-flood after a restart. The version that told of the fall still had the witnesses' mean rates from before it. The next owner took those for the flood's rate, saw it fall under its excuse, and ended it. Any version from those seconds could have done that. A handover now scales the rates down to the outline.

## A vector of another flood

Silence joins two floods until an owner tells of calm between them. The second's vector must be recorded at once, since rules follow it. When the two come apart, the first attack's end now drops each vector that none of its own runs has, with the ports and entrances of the run that brought it.
That is proof, since a run's vectors only grow. A second flood of the same vector leaves no such proof, so its entrances stay.

Moving an attack's date was not built. The controller names an incident by the attack's id and date, and programs may too.

## What the check excuses

The stand-in for a thinned tracker now records a pause of half its calm or more, as the real one does. The excuses for thinned owners were:

| before | now |
|---|---|
| No alarm was ever owed, and a clear was always allowed | Only for a run inside which an attack has ended |
| Anything for 12 s after its twin began to hear calm wrongly | Only while that twin does so, and hears |
| None for an end | The end of a recorded attack may be early by the owner's calm, if it loses its disk before it can tell. By half of that, if it is cut off |

The last row is wider than before. The ledger knows of an active run only that it was seen within its end delay, and the cure would be a version at each heartbeat.

## What is left

Of the same 20,000, none is lost. One joins (119143: the better owner goes deaf in a gap of 3.4 s, just before the flood returns), and two are too large (102800, 108427).
102800 needs no fault: a run that has changed often tells of a fall only after its back-off, and another vector's run was added to it meanwhile. 114998 is late word of an earlier onset.

Of 20,000 fresh ones, from 300000, two lose the last 1 to 2 s of a thin flood (309889, 311677): its only owner crashes, and tells of it after the attack has ended. One is too large.
Of 10,000 fresh ordinary ones, 306451 showed a loss of my own: a run's later pause was taken to reach back to a calm that had been heard only after a silence. That is mended.

## On real processes

Whole cells ran for 300 s a seed, with about 520 floods and 35 faults each, on a machine with three to seven times as much work as cores.

| build | seeds | clean | breaches |
|---|---|---|---|
| Before | 7 | 1 | 11 ends that the checker puts down to a crash of all collectors, 7 parted floods, 2 alarms a moment before their victim's name, and 4 other wrong details |
| With these cures | 5 | 4 | 4 peaks under half, in one seed, within 3 s and in two regions. That looks like a stall of the routers' sender, but was not traced |

## The simulator after the switch to the relay

With the real detector, seeds 1882 and 100018 read unknown for 10 to 50 ms too long at their start. A region's first verdict had waited out the log's rest of 200 ms, which it no longer does.

Three seeds still fail. In 7011566 and 100347 a flood of the first second gets no name. The simulator warms only the senders, so the owners are cold, where forwarding had its baselines in the senders. Two cures failed:
giving the servers the baselines of a warm-up made their owners hold floods for a replay that the simulator never makes, and giving them as another group's changed nothing for those two seeds. It needs the servers' recalls.
In 7000412 the only member's clock is stepped, and a lease follows that clock. By reading, an owner's stamp is now made from its server's clock, and no longer from its senders' stamps.

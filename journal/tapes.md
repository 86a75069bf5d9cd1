# Floods that no judge heard

## The problem

Behind lone vantages and in split cells, only judges name floods. A sender that may lie sends no run, so it had nothing to keep. A flood that ended while all of its judges were down was lost.
So was the first pulse in a paused sender's backlog, since the judges had given that time up as unheard.

## Options

| option | outcome |
|---|---|
| Let senders keep runs | One sender sees too few routers to confirm anything |
| Send the old samples to the live tracker, as late ones | Not built. It takes nothing older than 128 s, and its watermarks never go back |
| **Keep the pages on a tape, and play all senders' tapes to a second tracker whose clock stands in their past** | Chosen. The rule and the tracks need no change |

The code is in `crates/tracker/src/forward/tape/`. In the rig, with all judges killed, paused or deaf for 22 s, pulses of 0.5 and 6 s and a carpet were each recorded once, dated to within 0.5 s, in three layouts.

On real processes, an independent campaign played 237 floods in 150 s while all or most servers were killed or paused 7 to 9 times. Each row is one run on busy cores, and none passed.

| layout | floods lost | wrong details | of those, recorded twice |
|---|---|---|---|
| split, an earlier build with no tapes | 41 | 116 | 0 |
| split, tapes | 0 | 127 | 13 |
| split, tapes, and handovers wait for them | 0 | 110 | 2 |
| lone, the same | 0 | 19 | 0 |

About 90 of each split run's wrong details are prefix lengths. Most come from one /26 that the live tracker first heard 4 s late, and named as its hosts. In the lone run, two routes were withdrawn in a flood that was not recorded yet.

## What failed

- **Adopting open attacks at once.** A returning judge heard calm and ended them at their last known sight, before the tapes had told of the rest.
- **Giving the played runs the judge's ordinary ids.** The fold adds up an owner's runs, so a flood that outlasted the outage read 2.2 times its size. Each playback now has a series of its own.
- **Taping a backlog from the forwarded samples.** Those leave out what is old enough to be learned, which was the first pulse.

## Restarts, and what a returning judge makes of the past

An independent test, run by a model, lost 3 of 296 floods when collectors restarted while all servers were down. Tapes are now appended to a file, in the outbox's frames.
A judge releases a tape only after 5 s with a quorum, since a lone server may never come back. Random, damaged tapes from liars gave no run and no panic.

The other faults came from the live tracker, which is sent the last 10 s, thinned. Each figure is from one seed in the rig, in three layouts, with the only server killed for 6 to 10 s.

| fault | cause | change | wrong before | with all changes | with all but this one |
|---|---|---|---|---|---|
| 36 dense carpets were named as hosts and /24s | Each part passes the rule as soon as it arrives | For its first 350 ms of hearing, a judge names nothing old but a host that stands apart in its block | 84 | 0 | 40 |
| | We guessed that a carpet over 4 s old no longer waits for samples | Count its age from when the judge heard it. Dropped | 84 | 0 | 0 |
| 36 pairs of pulses were joined or misdated | Heavy, merged samples looked like a thin flood, which may pause for 15 s | Judge a pause by the routers' own sampling | 20 | 4 | 18 |
| | A key that had once been answered kept few old samples | Thin evenly whenever no judge answers | 20 | 4 | 8 |

The four that are left lay 3 s apart. On real processes, one run of the split campaign with six outages, two of them with restarts of the collectors, then lost none of 199 floods, and gave no wrong prefix length.
It still had 22 wrong details. Seven came from one pause: the judges woke, heard calm, and closed their runs at their last sight. Such a close now waits for the tapes, as a handover does. That was tested only in the rig.

## What is left

A judge releases a tape by time, and not on the ledger's word. So a flood is lost if no member can sync for 5 s although they answer, and the judges then crash. Whole links have no tape.

A flood that began over 10 s before the judges' return, and goes on, is dated only 10 s back, since its alarm comes before the tapes are weighed.
Recording the earlier part made a second attack, and we took that back a second time. Holding the alarm for the tapes would cost 2 s, in which the links would raise one with no victim.
A sender could say when its key rose, but a block's key holds many floods, and would misdate the later ones.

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

## What is left

A tape is in memory, so a sender that restarts in the outage loses it. A judge releases a tape 5 s after weighing it, and not on the ledger's word. Whole links have no tape.
A flood that began over 10 s before the judges' return, and goes on, is dated only 10 s back. Its alarm comes before the tapes are weighed, and recording the earlier part made a second attack. A liar's malformed tapes have not been tried.

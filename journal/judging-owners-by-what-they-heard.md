# Judging an owner by what it heard

## The problem

The fold counted all owners of a group alike: an attack ended only when each had closed its run, and the largest size won.
So the worst informed owner decided. A twin that lost 95% of its datagrams ran two pulses together
(`a_twin_that_loses_nearly_all_joins_no_pulses` failed before), and a twin whose socket overflowed set a peak of three times the truth.
With a relay, owners that hear very different shares become the ordinary case.

## What a run says

For each entrance, how many of the flood's packets passed for each sample that reached the owner: the samples' weight, divided by
the share of time that was heard. It says so twice, for the last 4 s and for the time of its peak. That is two bytes an entrance, and one more a run.

| option | why not |
|---|---|
| One share for the whole group | A half-deaf owner hears some routers wholly. A liar moves a sum at will |
| The share that was heard, without the weight | Thinning with known weights leaves the share at 1, and is the relay's main case |
| Only the present figure | A stalled collector has recovered by the time that its wrong peak is folded |
| Only the worst figure of the run | One bad second would let a twin overrule it for good, and owners that hear alike must agree |
| A new run whenever the hearing changes, or after each lull of 2 s | A thin flood would make a run every few seconds, without bound |
| A version for each sight after a lull | It would speed the case under "What it costs", but every thin flood would pay a version every few seconds |

The figures replace the byte of `outlasts_faults` by an enum whose first two variants are that byte. So ledgers, backups and outboxes of 0.7.0 read with
no second set of types. Their runs have no weights, and are never compared.

## The rule

`fold/informed.rs` has it. "Far better" is twice the samples, at more than f of the poorer run's entrances, and at all but f, with [none unheard](an-independent-record-under-faults.md#a-half-deaf-owner-ended-attacks). The factor also bounds a wrong size
that the rule lets through, since a wrongly scaled size is off by at most the share. "A baseline from before the onset" is taken as: the better run is warm, and began within a second of the poorer one, or of the poorer one's return.
An owner that learned the flood as normal has no run from that time.

## How it was checked

- `informed.rs` plays all 65,536 ways in which two owners can hear four routers, of which one lies, through the real outboxes and fold. Where a calm is believed, it plays a cold owner and a late one too.
- `no_history_with_thinned_owners_breaks_a_promise` thins one owner of each group in 2,000 random histories with up to three more faults, and a liar that feeds the twins differently.

The histories found four mistakes in my first rule, none of which the hand-written tests or the rig's 616 scenes showed:

| seed | mistake |
|---|---|
| 33 | What was left of the poorer run brought the earlier pulse's size into the next attack, and doubled its peak |
| 832 | An attack that another vector had opened counted as the run's return, so the better owner's next calm was ignored |
| 1565 | **A loss.** The better owner went deaf, and closed its run on a calm 20 s later. That calm voided all that the poorer one had seen meanwhile. A calm now overrules only if it follows its own last sight |
| 1601 | A poorer owner that reported late filled the gap between two recorded attacks with a third. A run is now no evidence against a heard gap that is shorter than its own end delay |

## What it costs

- If the better owner hears calm wrongly, the gap stands, up to the poorer one's end delay. Seeds 36 and 226 showed that, and the check now allows it.
- If the better owner fails just after its calm, a next pulse of the same size is opened only when the poorer one's heartbeats show that it has outlasted that calm. That takes its end delay, 15 s at most, and its lag.
- A sweep of 20,000 fresh thinned histories (`sweep thinned 100000 20000 3`) still broke a promise in 20. Only one of each kind was read.
  Nine lost a part of a flood. In seed 104924 the better owner died after its calm and returned 6 s into the next pulse, whose start is then taken for a lull. A cure would be to allow a lull only where the better owner was listening.
  Two cures failed on those 20,000. Allowing a lull only between two runs of one life of an owner changed nothing: by then the calm is known only from the ended attack, which does not say who heard it. Allowing no lull at all still lost 7, and joined 2,548. So a run must say since when its owner has been listening.
  Three joined two pulses (115309: the poorer owner was cut off until just after the first had ended), and eight had too large a peak (118948).
  Of 15,000 fresh histories with no thinning, one was split (114998) and one too large (102800). They were not played on 0.7.0.
  [A later entry](who-listened-to-a-gap.md) has the causes of all these, and their cures.
- A peak that is recorded before the better run arrives stays.

`is_forwarded` and `is_found_after` remain for forwarded samples, and go with those.

## Not done

An attack still keeps the vector of a pulse that silence had joined to it, and late word of an earlier onset still makes a second attack. Both need a verdict that takes something back
or moves a date, which changes every reader. Neither was tried.

# What a judge may say of a time that it did not hear

## The problem

Some ten known issues told of floods that were joined, parted, misdated or lost round an outage, each as a rare case.
A new campaign in the rig, `outages`, showed that they were common: with one fault of 1 to 25 s, 7% of the pulses behind split cells and lone vantages were wrong in one of those ways. Collectors that hear a whole cell had none.

All had one cause. After a silence a judge gets each key's last 10 s as a few merged samples, often one or two. It took those for evidence of dates, sizes and calm.

## The rule

Only tapes speak for a silence. None of it counts as heard by the live tracker, and a run that begins in it waits for the tapes.

## What each step gave

Each row adds to the one before, and is a count of wrong pulses. The seeds overlap but are not the same, and the first row has a third of whole cells, the others a sixth.

| change | pulses | lost | joined | parted | misdated |
|---|---|---|---|---|---|
| none | 4,708 | 2 | 146 | 14 | 56 |
| Runs that began unheard wait for the tapes. A playback gives its unfinished runs too. A tape has a lead-in, and a stall's has all its routers | 3,163 | 0 | 28 | 8 | 3 |
| A silence's last 2.4 s no longer count as heard. A playback reports the calm before a flood, and hands its last floods to the live tracker | 4,708 | 0 | 8 | 5 | 1 |
| The lead-in comes from whole samples. A heavy sample in a lull is a sight | 6,223 | 0 | 2 | 0 | 2 |

Those seeds guided the work. On 120 fresh ones, after all changes, none of 3,128 pulses was lost or misdated. Two were joined, four were parted, all of those under overload, and three were missized. Two of those read nearly twice the truth. We guess that the first live excerpt after a tape brings a merged sample of taped time. Seven attacks with no victim were recorded beside the floods.

## What failed

- **A lead-in from the drafts.** We took their 10 s to be evenly thinned. On a small budget one sample stands for all of it, so the lead-in showed calm in mid-flood. A sender now keeps its last 4 s whole.
- **Waiting for tapes in any case.** With 95% of the pages lost, every calm router is unheard and no tape ever arrives, so each alarm came 3 s late. A judge that is losing pages does not wait.
- **Taking a leap of five page numbers for loss.** Real servers take pages out of order, so they never waited, and recorded a long flood as two attacks. The rig did not show it. A judge now counts the pages of 50 ms or more.
- **Waiting only for tapes that were announced.** The first excerpts overtake the announcement.
- **Holding the alarm, and nothing else.** The region read clear for a moment, between the first word and the first weighing. The prompt alarm had hidden that.
- **Holding only the victim.** The links then raised an alarm with no victim. They now wait with it.
- **Taping the live pages,** on paper. They are repeated every 24 ms while no judge answers.
- **Letting a later verdict move an attack's date,** on paper. It would change every reader.

## Cost

After an outage, an alarm for a flood that began in it comes about 0.1 s later in the rig, a second after one of three minutes, and 3 s at most. A liar that falls silent can so delay a thin flood which needs its samples.
A sender holds up to 10 MB more for each cell that it forwards.

# What a vantage takes as normal

**The problem.** A baseline must be ready in seconds, follow a day, and survive a rerouted link. It must not learn a ramp, an hour
of flood, or a flood that takes a cell a quarter at a time. These pull against each other.

## Learning

One exponential average with clipped steps was the first idea. I dropped it unbuilt: with a sample every few slots most steps are
small and negative, so clipping the rare large ones drags the level down. Instead a plain average of the last minute has no
bias, and the baseline follows that at a bounded speed. The warm-up is 3 s, in which a sampled vantage may see 30 packets, so the
baseline's own standard error is added to every threshold, and a young baseline may move by a few of those errors.

| found by | what went wrong | change |
|---|---|---|
| the evaluation | A look-alike ramp to 3x in 20 s was late or missed in sampled cells of 12. The young baseline could move by 4 standard errors. | 2.4, and learning stops at a score of 2 in place of 3. |
| the evaluation | A ramp to 3x in 10 min was **never** flagged, though the level could move only 27%. The lag was learned as noise, and three deviations of noise are excused. | Noise is measured from the previous second's mean. Flagged after 396 s, at 2.3x. |
| a unit test | After 30 min with no traffic, normal traffic was a witness within 1.1 s. The mix had been learned from nothing. | Below half of normal, only volume is followed, and ten times slower. |
| reading the code | A source that was dead for half a day came back to a stale baseline that had been saved as fresh. | A baseline is dated by its last measurement. |
| real TCP (`real-traffic.md`) | Video-like chunks made a witness 6% of the time. | Habitual spikes leave volume to the slow view. |
| the evaluation | That muted the third pulse of a real wave, on the word of a note older than the first. | A spike is habit only once a later note says that the cell stayed quiet. |

## Relearning

The first design had each judge hand out leave to relearn from a budget. That is state in a judge, three judges could each
spend it, and a restart would refill it. So the budget is counted from the reports instead:

- A vantage with a lasting rise of volume alone keeps its baseline, and says *settled*. A judge excuses a tenth of the roster, and
  counts the rest as witnesses. A flood that changes the mix is never excused.
- My first version stopped there. But a rerouted link may change the mix too, and such a vantage would be a witness for ever, eating the
  margin. So any step may be relearned after 30 min, if the cell is clear and within the budget. The vantage then says *relearned* for a
  day, which uses the budget up. A flood can hide in a tenth of a cell a day, and no faster.

Liars can use the budget up, or stop relearning by claiming a flood. That leaves honest vantages as the witnesses that they
truly are, and the operator has a command. Liars cannot enlarge the budget.

One ambiguity cannot be removed. Look-alike traffic on 31% of a cell with liars claiming calm gives the same reports as a rerouting of
6% with liars claiming a flood. After a minute we read both as the rerouting.

Measured with `floodwatch evaluate --quick life` on a build of this design, in cells of 12 and 100: an hour-long flood read attack for all but its
first 0.1 s; a rerouting of a tenth or a quarter of the links caused no unknown; a flood that took a quarter at a time was caught
in both, a look-alike one a step later than the others.

# Floods that are over

## The problem

An outside run began an attack on a /16 four seconds after its flood, and so would have diverted it. Our own sweeps had the same now and then, with attacks
dated seconds early and ended late. The longest window holds 9.6 s, and its only test of being current was the age of its latest samples.

One run in several showed it, so we wrote workloads of nothing but carpets and hosts in the same few blocks. The first of those showed it twice in 60 floods.

## Five ways to look recent

| what supplied the latest samples | cure |
|---|---|
| Calm traffic. A flood's samples are thinned before they are weighed and the calm ones after it are not, so a count of strays was far too small | Strays are counted by weight. That also cured the early dates |
| The same behind a drowning router, whose one sample outweighs a hundred calm ones. The count was rounded down to none | It is not rounded |
| A new flood on one host of the old carpet. The old samples gave the width, and the new ones the time | A heavy flood cannot pass in the longest window. If it is on, it passes in the next |
| One calm sample in each of a few rows, each of which then counted with all that it had of the flood | The calm that is allowed for is multiplied by the size of a row |
| A trickle, or a swing in a busy host's traffic | A flood's samples are forgotten once its attack can end |

Each of the five was found after those above it were cured, or by switching one off. The last would cure most second begins by itself, but not an attack that is held open, nor one that was never begun.

**Not built:** the judge could refuse a flood that is dated before the last end. But a sender keeps the first date of a flood until it is answered, so a true return would have been refused for good (argued).

## The same test was costing floods

We listed the condition that failed for each missed flood. The commonest was recency: a whole window's calm, and three deviations, were skipped from the last 2 s.
Allowing only for that time's calm, with a lower bar for one rare shape, caught 1.0 point more without guards. It also brought second begins back, in 3 of 1,680 floods and then on busy hosts, which is
how the last two rows above were found. Calm of over six samples a window keeps the old allowance, since it swings by more than chance.

## Found on the way

- **A carpet that had ended hid narrower ones for 30 s,** where a group is spread over collectors. Judges name open attacks and never say that one has ended, and any wide traffic in
  the block passed for the old carpet. A /24 flood of 420 Gbit/s went unnamed. The judges' word must now be under 3 s old, and the traffic in both halves of that carpet.
- **A liar held attacks open.** To save work, the judge had begun to weigh repeated claims every 200 ms, and it looked for calm every 50. In step, it never looked at a weighed claim. About one
  held flood in ten stayed open. It now also looks just after weighing.
- **A sender withheld calm for a flood inside a wider attack,** which no judge would ever answer.
- **ACK floods that sank under the ceiling ended in mid-flood.** They then need three times the samples, and the hold had been set by the smaller number.
- **A cold collector took a network's own large DNS answers for a flood,** in about 2 of 100,000 simulator seeds, and then never learned them. A certain shape needed no normal, and 3% of a block's packets was
  enough. A cold router is now presumed to have had a twelfth of its other traffic in any shape.

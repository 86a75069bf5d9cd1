# A right kind, or none

**The problem.** The independent check saw a few wrong kinds on real clusters (finding 19), and the evaluation had seen none. It tried
only floods of 5x, alone, and forgave `volume`. `evaluate kinds` judges each finding that a
verdict could be made of, for faint floods, bursts, crowds, noise and loss. The old detector was wrong for 4,327 of 22,265 alarms.
All figures here are in virtual time. Rules were chosen on seeds from 1,000 to 1,200, and the totals are from other seeds.

## Causes

| wrong answer | cause | fix |
|---|---|---|
| any flood called `volume` | It was the judge's word for "no kind has the votes". Liars can raise an alarm with e + 1 honest reports, and a kind needs f + e + 1. | `volume` needs votes too. Without them the kind is null. |
| amplification called `udp` | Classes were compared by their excess over the baseline, and a burst brings its share of UDP. | The packets that are neither UDP nor SYNs measure a burst or a crowd. Up to six such slots are left out, and a class gets only what is beyond its share. |
| a look-alike called `udp` | A shift of an eighth in the region's UDP share passed the test, whatever else had grown. | The class must outweigh the growth of the normal mix, or double. UDP of the usual size must also make the vantage a witness. |
| a faint SYN flood could lose to a swing in UDP (from reading the code) | The largest count won. | The largest rise wins. |

## Null, or a guess

With f liars and only e + 1 honest reports in hand, the liars' kind has more votes than the true one. No rule can name the kind then.

| option | why not |
|---|---|
| wait for the votes | It slows the alarm, by up to a second for a faint flood. The wait of one tick stays. |
| keep `volume`, and document it as "unknown too" | A script that picks a filter by kind cannot tell a look-alike from a SYN flood that is not yet named. |
| count a witness on the SYN axis as a vote | It only gains where liars claim every axis, as ours happen to. |
| a verdict when the kind becomes known | A second attack verdict means new targets, and readers rely on that. |
| null (kept) | The field was nullable already, in the ledger, the API and the controller. The commands print "flood". |

The price is that a look-alike which was `volume` by luck can be null too: 6 of 1,280 in `rough-endings`, where 8 had been wrong. The black-box
check refuses a null, so it fails about one such run in four. I left the check as it was.

The report's format is unchanged, since `volume` had a code. An old judge ignores that vote. A new judge gives null for a look-alike while its
vantages are old.

## Results

| | wrong before | wrong | null at first |
|---|---|---|---|
| `evaluate kinds` | 4,327 of 22,265 | 0 of 22,265 | 3,106 |
| `spikes-then-floods`, 10 seeds | 37 of 450 | 0 | 0 |
| `rough-endings`, 20 seeds | 8 of 1,278 | 0 | 6 |
| a burst of 100x swept across the onset | 469 of 560 | 0 | 0 |

Most nulls are faint or sampled floods whose alarm liars brought forward. With liars denying, unsampled cells of 12 had one in 2,250.
A server prefers a finding that has a kind, both among judges and among cells.

A faint UDP flood under claiming liars is flagged 1 to 2 ms later at the median, since its votes need more. Callgrind counts 0.8% more instructions
for generating and judging a calm cell of 300. A flooded one took 2% more, until the fast view stopped searching a window that had not changed; it now takes 3% to 4% fewer.

## Wrong guesses

- **Leaving bursts out selects.** In a look-alike flood, the slots that do not look like a burst are those richest in UDP. A few of them voted
  `udp`. A link's own swings now weigh more in a short window, and a faint vote is withdrawn while a step is undecided.
- **Two loud slots in a crowd** passed for a lasting step, and threw the window away: 24 of 40 faint SYN floods lost their kind. It takes three now.
- **No vote for UDP from under three slots** cured one case, and cost 1 to 2 ms on plain floods, whose early votes come from vantages that
  are not yet witnesses. A stricter test of the packets' size did the same for nothing.
- At three times the usual noise, liars that second honest mistakes still got `udp` for 1 of 180 sampled look-alikes, one step before the last. I expect that to recur.

## When a kind is promised

A black-box check can refuse a null only where the manual promises a kind, so it now does: for an abrupt flood that changes the mix and doubles the rate, alone, unsampled and with
no loss. The study's first row, with its intensities changed to 2x to 5x of those four kinds, gave no null in 6,750 alarms (seeds 71 to 73).

## After a far larger flood

The independent check saw `syn` at 168 Mpps a second after that flood had given way to UDP a thirtieth its size (finding 26). A vantage's counts halve every 0.2 to 0.5 s,
so thirty times takes five halvings. A shorter memory would cost sparse samples their targets, and was not tried. The counts now start afresh once three blocks in a row have
under a quarter of their mean. One block would be sooner, but a flood that has just ended still has witnesses for 190 ms, and they would describe nothing.
`evaluate evidence harsher` came out the same. In `kinds`, 9 more of 22,265 alarms opened with null, all beside a burst, and none was wrong.

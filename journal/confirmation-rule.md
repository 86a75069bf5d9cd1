# Confirming an anomaly

**The problem.** A region-wide burst of 50 ms must never alarm, even with every liar agreeing, and a flood must alarm as soon after
that as can be. A router that samples 1 in 1,000 gives the median vantage two samples in 10 ms, and many vantages none.

Confirmation is in the vantage, not the judge. One report then carries it whole, so neither a lost datagram nor clock skew can
reset or stretch it.

## Options

At commit d095cb7, `cargo run --release -p floodwatch-reporting-trials -- confirmation` plays the 938 honest vantages of a cell of 1,250: log-normal
rates, Poisson samples, a SYN flood, clocks off by up to 2 ms, 200 onsets. It is a one-axis model of each rule, so that slots can
have any length. Times are milliseconds to the 373rd witness, median / worst. The last columns are the most honest witnesses that
a 50 ms burst of 20x made; above 60 it is an alarm. `InARow(k, z)` is k slots in a row, each z deviations above the boundary.

| rule | slot | ticks | reports | 5x | 5x at 1:1000 | 1x at 1:1000 | burst | at 1:1000 |
|---|---|---|---|---|---|---|---|---|
| InARow(2, 1.0) | 50 ms | staggered | prompt | 71 / 73 | 74 / 76 | 87 / 89 | 935 | 913 |
| InARow(3, 1.0) | 50 ms | staggered | prompt | 121 / 123 | 124 / 126 | 138 / 141 | 0 | 16 |
| InARow(4, 1.0) | 25 ms | staggered | prompt | 85 / 87 | 88 / 89 | 98 / 100 | 0 | 22 |
| InARow(7, 0.0) | 10 ms | staggered | prompt | 64 / 65 | 65 / 66 | 71 / 73 | 1 | 116 |
| InARow(7, 1.0) | 10 ms | staggered | prompt | 64 / 65 | 66 / 67 | 138 / 174 | 0 | 30 |
| BeyondBurst | 50 ms | staggered | prompt | 121 / 123 | 130 / 132 | 160 / 164 | 0 | 0 |
| BeyondBurst | 25 ms | staggered | prompt | 86 / 87 | 92 / 94 | 114 / 117 | 0 | 1 |
| BeyondBurst | 10 ms | staggered | prompt | 64 / 65 | 69 / 70 | 86 / 90 | 0 | 2 |
| BeyondBurst | 5 ms | staggered | prompt | 57 / 57 | 61 / 62 | 82 / 87 | 0 | 1 |
| BeyondBurst | 2 ms | staggered | prompt | 53 / 53 | 56 / 57 | 144 / 221 | 0 | 1 |
| BeyondBurst | 10 ms | aligned | prompt | 65 / 68 | 68 / 72 | 86 / 91 | 0 | 1 |
| BeyondBurst | 10 ms | staggered | on the tick | 80 / 83 | 88 / 90 | 111 / 115 | 0 | 1 |
| BeyondBurst | 10 ms | aligned | on the tick | 85 / 108 | 87 / 111 | 108 / 131 | 0 | 1 |

**The rule.** Seven slots in a row, the first design, is perfect unsampled. Sampled, a burst supplies six slots and chance
need supply only one. With a low threshold that is an alarm (116 witnesses). With a high one, a weak flood keeps breaking its row
(138 ms), and 30 witnesses is still 3% of the cell, too many for a margin of 1 in 12. Kept: sum the evidence, take out the best
six adjacent slots, and ask whether the *rest* is convincing. It is a likelihood test of "a flood since some slot" against "one
burst anywhere". It costs 4 ms on a strong sampled flood.

**Slot length.** The floor is 50 ms and about 1.4 slots. Slots of 5 ms would gain 7 ms, and double the work of every vantage and of the
generator, which is already the limit at 100,000 vantages. At 2 ms weak sampled floods get slower. Kept: 10 ms.

**Prompt reports** are the largest gain: 16 ms at the median, for one extra report at an onset.

**Staggering.** I expected it to matter as much. With prompt reports it gains only 3 ms in the worst case, against 25 ms without
them. It is kept for the even load: aligned, a server would get each tick's reports all at once.

## Calibration, with the real code on the generator's traffic

Cells of 12 at 1 in 1,000 are the hard case. Of 1,000 such cells, with liars claiming calm:

| slow view | +50% UDP missed at 2 s | honest witnesses in crowds, of all reports |
|---|---|---|
| threshold 1.1 block deviations | 106 | none in 1 million |
| 0.8 | 31 | 8 in a million, all on the bits axis |
| 0.52; bits given their larger sampling noise; 17 blocks | 8 | 9 in a million |
| the same, with hysteresis and a slower young baseline (kept) | about 5 | 77 in a million: two episodes, now held longer |

I stopped there: the next step would spend the small cell's false-alarm budget. By my estimate a cell that is still missed has
a median vantage with some 40 samples a second, on a link that is half UDP already.

## A burst inside the seven slots

A flood of 2.1x once missed its deadline in a train of bursts. A burst of normal traffic dilutes the flood's class, so its slots counted
against the flood, and wiped out those before. The worst case was six slots of flood, six of burst and seven more. In a sweep of the burst
across the onset, 200 of 560 floods of 2x under a burst of 100x took over 150 ms, and the slowest 197 ms.

Up to six slots of high volume in a row now count for nothing against an axis that already has evidence. They never count for it, so a
burst still confirms nothing. The same sweep gives 132 ms at most. A flood that starts with the burst still takes the burst's 50 ms more:
under 100x it is a hundredth of the packets, less than the mix's own noise.

## Wrong guesses

- I took a window of ranks to be proof against repeated bursts. At a period of 301 ms each burst straddled two of every three blocks,
  and 31% of reports were witnesses. A volume block now scores little more than the lowest of three neighbours. Applied to every axis,
  that nearly doubled the misses above (59), so the class axes go without.
- Volume first alarmed at 2.2x in the fast view. By my estimate shared noise with tails of x⁻⁴ reaches that about once in 90 days, so it is 2.6x.
- A score of ranks lingers for half its window, which would have made a region clear 2.7 s after its flood. The score is now capped by
  the newest two blocks, and a strong flood's fall wipes the window.

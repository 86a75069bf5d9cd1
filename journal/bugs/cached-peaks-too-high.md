# The peak of a flood of cached flows was too high

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A collector was paused for 3 s, and a flood of 600,000 packets a second got a peak of 6.2 million. With no pause, peaks read up to 1.9 times the truth. Policies blackhole by them.

**Cause.** There were three.

- All the samples that came due in a pause were dated at its end.
- A record is played from its arrival, so it is as late as it is long. A flow's last record is short, and was played on top of the one before. At a flood's end every flow has its last record.
- A record's 16 samples fell at random, and 43 of them made a size. The peak kept the luckiest.

**Fix.** A sample has the time at which it came due. A flow's record is played as late as the one before, and up to half of it is left out where the two would overlap. Its samples are evenly apart, and a size from caches takes 256 of them or the longest window. In 48 generated floods, with timeouts of 2 to 60 s and 20 to 3,000 flows, peaks are now 0.87 to 1.24 times the truth.

**What did not work.** Sampling noise was the first guess, and was the smallest part. Waiting only until the record before has been played left 1.4 times where a flow's samples are seconds apart. Leaving out half of every record that waits took floods of short flows from 1.04 times to 0.92. Asking 1,024 samples for a size gained nothing.

**Cost.** Up to 32 bytes for each long flow, for two of its timeouts, and a lookup for each record. Such an attack can end a few seconds later. Flows of a few samples each still bunch as a flood ends, which is the quarter that is left.

**Test.** `lab/replay/tests/traps/peaks.rs`.

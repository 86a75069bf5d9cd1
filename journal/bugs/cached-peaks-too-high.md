# The peak of a flood of cached flows was too high

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A collector was paused for 3 s, and a flood of 600,000 packets a second got a peak of 6.2 million. With no pause, peaks read up to 1.9 times the truth. Policies blackhole by them.

**Cause.** There were three.

- All the samples that came due in a pause were dated at its end.
- A record is played from its arrival, so it is as late as it is long. A flow's last record is short, and was played on top of the one before. At a flood's end every flow has its last record.
- A record's 16 samples fell at random, and 43 of them made a size. The peak kept the luckiest.

**Fix.** A sample has the time at which it came due. While a flow's record is being played, the next counts only for what it has beyond twice that rate. A record's samples are evenly apart, and a size from caches takes 256 of them or the longest window. In 48 generated floods, with timeouts of 2 to 60 s and 20 to 3,000 flows, peaks are now 0.86 to 1.39 times the truth.

**What did not work.** Sampling noise was the first guess, and was the smallest part. Playing each record as late as its flow's one before gave 1.24 times at most, and was undone: an independent test, run by a model, showed that it named a second flood from the same reflectors a whole timeout late. No evidence may wait. Counting all beyond the earlier rate gave 1.57 times, since the larger of two noisy rates is too large. Asking 1,024 samples for a size gained nothing.

**Cost.** 32 bytes for each long flow that is being played, and a lookup for each record.

**What is left.** If a flow's samples are seconds apart, its records do not overlap, but still come earlier as the flood ends. Such a peak reads up to 1.4 times the truth, and the others up to 1.23. Exact sizes would take a second account of each victim's traffic by router, kept in the routers' own time for a whole timeout. That was not built.

**Test.** `lab/replay/tests/traps/peaks.rs`, with a `known_bug_` test for what is left.

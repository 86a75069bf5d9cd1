# A thin carpet's attack ended late behind guards of one router

**Found by** the outside checker of sFlow workloads, in the last comparison with 0.4.0.

**How it showed.** The realistic mix with `guards=1` had two wrong verdicts in each of seeds 601 and 602. In seed 602 a DNS carpet on a /20, at 42 samples a second, was not ended in time, and was still listed 17 s after its attack began. That repeated on `f6eb0d9`, and not on `31c581a`. Seed 601 was right when it was played again, and its first run kept no details.

**Cause.** Not traced. It came with a change after `31c581a` and up to `61ce2e2`. Those to how a carpet is named, and to the time for which lateness holds an attack, are the first to try.

**Fix.** None. It showed too late for a fix and its outside test.

**What did not work.** The replays before and after those changes used guards of four only, and showed no difference.

**Cost.** The bug is open. A route is held for some seconds more.

**Test.** None in this repository yet.

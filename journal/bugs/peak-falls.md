# A rolling restart lowered an attack's peak for good

**Found by** two independent tests, of the ledger and of the readers, each run by a model.

**How it showed.** A flood swelled by 70% and sank again. After the servers had been restarted one at a time, `attacks` and the end's verdict had a peak up to 45% lower than was shown.

**Cause.** A peak gets a verdict only once it has doubled. Until then it was in each server's memory alone.

**Fix.** Servers tell each other of peaks that the ledger lacks: in the tick in which one rises, with their word on an end, when a peer returns, and 16 a tick in turn. They also keep
them on disk, with the kept floods. No verdict is added.

**What did not work.** Nothing else was tried. Any server can die between hearing of a size and syncing it, so the rest can be closed only by showing no size before it is on disk. That was not built: every size would then lag, and a full disk would freeze it at down to half.

**Cost.** While some peak rises, a server rewrites the kept file up to five times a second, off the path of verdicts. A peak that rose in the last quarter of a second before every
server died is still lost.

**Test.** `a_peak_that_was_shown_outlasts_restarts_and_gets_no_verdict_of_its_own`, in `crates/node/tests/node/sizes.rs`.

# A rolling restart lowered an attack's peak for good

**Found by** two independent tests, of the ledger and of the readers, each run by a model.

**How it showed.** A flood swelled by 70% and sank again. After the servers had been restarted one at a time, `attacks` and the end's verdict had a peak up to 45% lower than was shown.

**Cause.** A peak gets a verdict only once it has doubled. Until then it was in each server's memory alone.

**Fix.** Servers tell each other of peaks that the ledger lacks: in the tick in which one rises, with their word on an end, when a peer returns, and 16 a tick in turn. They also keep
them on disk, with the kept floods. No verdict is added.

A peak that rose in the last quarter of a second before every server died was then still lost. So a server now shows a size, and tells the others of it, only once it is
on its disk, on a peer's or in the ledger.

**What did not work.** On paper, waiting for the server's own disk alone. Their writes are up to 200 ms apart, so a reader of two servers would often see a peak fall. And waiting without a
limit, since full disks would freeze a size at down to half. After a second it is shown anyway.

**Cost.** While some peak rises, a server rewrites the kept file up to five times a second, off the path of verdicts. A size above all earlier ones is shown up to a quarter of a second
and a sync later. It can still be lost if every server dies while no disk takes writes, or if the only one that has it is still down when the attack ends.

**Test.** `a_peak_that_was_shown_outlasts_restarts_and_gets_no_verdict_of_its_own` and `no_size_is_shown_that_the_death_of_every_server_could_take_back`, in `crates/node/tests/node/sizes.rs`.

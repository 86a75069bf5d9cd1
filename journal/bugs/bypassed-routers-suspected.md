# Routers that a flood passed by became suspects

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** A flood through six of a cell's eight routers made suspects of the other two. The manual's remedy for a suspect is to revoke it.

**Cause.** Calm counted as dissent against a quorum of witnesses. But such a quorum is a confirmed flood, and no flood need cross every link.

**Fix.** Only an anomaly against a calm quorum is dissent.

**Cost.** A router that always reports calm is never a suspect. Its reports are those of an honest one off the flood's path.

**Test.** `those_that_a_flood_passes_by_are_no_suspects` in `crates/judge/tests/links.rs`.

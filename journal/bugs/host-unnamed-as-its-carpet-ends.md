# A host's flood had no attack just after its carpet's ended

**Found by** an independent test of detection, run by a model.

**How it showed.** A carpet on a /22 stopped, and a flood on one of its hosts went on. The carpet's attack ended, and the region read clear until the host was named.

**Cause.** A sender follows no host inside a carpet, or the hosts of a large one would fill its table. That lasted as long as it claimed the carpet, which is 2 s after the last samples and so just when the attack ends. The host then began with no samples.

**Fix.** A carpet hides its parts only for the first quarter of its hold. Where judges add up tables, only the shortest window's say whether it is still wide. The host's flood then waits inside the attack, and takes its place.

**What did not work.** The first try changed only the sender's own findings, and changed nothing: the judges' name for the carpet covered the host too. Following hosts throughout a carpet was not tried, for the table's sake.

**Cost.** The parts of a carpet that pulses are followed anew in each pause. A host that takes over 1.1 s of samples to name can still leave a gap, as it would be late by itself.

**Test.** `a_host_that_outlasts_its_carpet_is_named_as_the_carpet_ends`, in `lab/replay/tests/traps/carpets.rs`. It allows one tick, since that harness has no node. Without the fix its gaps reach 0.3 s.

# Exempt and outbound traffic was an attack on whole links

**Found by** an independent test, run by a model.

**How it showed.** An operator exempted a host that got 2.8 million packets a second. Its attack ended, and one with no victim began.

**Cause.** A link counted every sample, whatever its address.

**Fix.** A link scores the traffic to exempt and unlisted addresses only up to its usual rate, class by class. It still learns all of its traffic.

**What did not work.** Counting only protected traffic was dropped on paper. Listing a large prefix would then triple the links, and stored baselines would be in another unit.

**Cost.** A flood that fills links on its way to an unlisted address raises no alarm any more. Each unprotected sample is copied once. The time was not measured.

**Test.** The first three tests of `lab/rig/tests/rig/links.rs`.

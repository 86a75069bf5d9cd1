# After a restart, a flood was guessed from its vectors

**Found by.** An independent test, run by a model.

**How it showed.** A restart ended the attack on a busy resolver. Other attacks were held open by QUIC, gained no new vector, or outlasted a higher ceiling.

**Cause.** A handover gave only vectors, so the new owner took all that those could consist of, against the widest baseline and the floor.

**Fix.** A run has a signature: its shape, mark, role and own baseline. Only floods that 0.6.0 named are still guessed. A cold owner drops the mark of a length if the flood fills its class, since it could not name a new length.

**What failed.** Two ways without a new field were dropped on paper. Leaving the samples in the log would let a carpet's parts be named. Narrowing by the first samples has no baseline on a cold key.

**Cost.** About 10 bytes for each run. The outbox has the number 2.

**Test.** All of `lab/rig/tests/rig/tracker/adoption.rs`.

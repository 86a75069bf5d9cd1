# The runbook for a lost majority failed after a change of CA

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After the company's CA had been changed, the five steps left the emptied servers unable to link.

**Cause.** The steps copied the current `cluster.toml` only to the member that recovers. An emptied server has only its own file, which named the old CA.

**Fix.** The step copies it to every server.

**What did not work.** No change of code was tried: an emptied server cannot learn of a CA from peers that it cannot yet trust.

**Cost.** None.

**Test.** The tester's script passes with the new step, and fails with the old. The repository has no test of it.

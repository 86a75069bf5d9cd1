# Floods that were kept through an outage were never recorded

**Found by** two independent tests, of the ledger and of the core, each run by a model. The simulator had missed all of them.

**How it showed.** In a loss of quorum a server heard a flood, kept it, and dropped it when the quorum returned:

| the flood | was taken for covered by |
|---|---|
| A carpet | An attack on one host inside it |
| On a host | A carpet that had stopped 10 s before, but was still open |
| On whole links | A small attack on a host, which had stopped 12 s before |
| Over 900 of 5,000 short ones | The horizon of the remembered ends, which 80 long floods had moved to the end of the outage |

The opposite happened too. A server that had been cut off recorded a flood on whole links beside the attack that explained it, if 256 others had ended since.

**Cause.** "Covered" asked whether some attack shared an address and had begun early enough. An ended attack spoke until the end of its calm, which after an outage is
heard long after its flood. And whatever lay behind the horizon was dropped, even if the server had watched every verdict and knew that none covered it.

**Fix.** An attack covers a flood only if it covers its addresses and its time. The state now knows when each remembered attack's flood ended. A flood inside an open
attack waits until that is seen to last as long, or ends. A kept flood notes how many attacks had ended when it was last held against them, and is given up only
if the ledger has forgotten one that ended after that. A flood on whole links is held against all remembered ends. While calm cannot be taken, an attack explains it only if
its own flood is still seen.

**What did not work.** These fell on paper. Recording kept floods in the order of their ends would still lose some when over 4,096 end within 2 s. Cutting an end's
`calm_until` short needs no new state, but judges use it to ignore late cached flows.

**Cost.** Format 3, and about two bytes for each remembered end. A cut-off judge that names a /24 where the others named hosts now gets a late record of its own, which is never open.

**Test.** The first six of `crates/node/tests/node/covered.rs`.

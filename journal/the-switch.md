# The switch from claims to runs

For a while the daemons had two pipelines. Then runs became the only one, and some 23,000 lines went: the collector's claims, `crates/victims`, the judges of
victims, the node's recorder of claims, `lab/replay` and `routers evaluate`. Older entries of this journal still name those. They are all there at commit `502af7ef`.
The replay's tests of behaviour are now in `lab/rig/tests/rig`, mostly under the same names.

## Porting found bugs that the new tests had not

Each old test was ported, or was found to test only dead internals or a rule that had changed. A port that failed was also run on claims in the same rig, to tell a
regression from a difference between the rigs. These were real, and are fixed:

- An attack ended on the calm of routers whose records could not be read.
- A flood that was over before a collector's stall ended was shown as open.
- A flood that moved between cells and back was added to itself.
- Behind a clock of whole seconds, the second after a stall read 2.8 times its rate for 250 ms, and then almost nothing. The decoder's tests had run only with the
  dating that the claims used, so this showed only when that was deleted.

Five of the node's tests still passed with their floods ignored, since they told them in the old way. So delete the old path before trusting the tests of the new one.

## Ports that are looser than their originals

These were the bounds when each was ported.

| test | original | port |
|---|---|---|
| A flood is named | 0.1 s | 0.12 to 0.2 s, now through real datagrams and a ledger |
| A carpet gets its narrowest name; a /16 of large DNS answers | 0.3 s; 0.6 s | 0.5 s; 1.0 s |
| Scattered networks under their floor are covered | 2 s | 5 s |
| A listed part of a carpet has ended | 17 s | 25 s |
| A large split cell names, and ends | 0.15 s, 3.0 s | 0.16 s, 3.6 s |
| An end after ten minutes of silence | 2 to 4 s late | 8 s late |
| A kept flood after a restart | 1 s | 8 s |
| Forging liars; the full key table; thin carpets | 100 of 400; 16,384 keys; 300 runs | 20 of 80; 416 keys; 120 runs |
| A thin flood is shown soon after its last samples | 0.15 s, 80 runs | 0.2 s, 27 runs |
| Two carpets behind lone vantages | 40 seeds | 4 seeds |
| An end after records could not be read | | 2.2 s later in two tests, which claims also needed in this rig |
| A flow that floods again is named | 0.5 s from its records | 2.5 s from the flood's end, through real caches |
| A storm on 100,000 hosts | a known bug | no test; the rig's example `storm` plays it |

The gate's own check of cached flows was eased once: an export proves a flood only if it also shows twice the floor in one second.

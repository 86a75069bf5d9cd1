# What a tracker does with missing samples

The rule is that load may delay a name, but never adds one, and loses one only with unknown. An independent tester broke it twice: [lost exports widened names](bugs/lost-exports-widened-names.md), and [an overload taught floods as normal](bugs/an-overload-taught-floods-as-normal.md).

## The test

`crates/tracker/tests/tracker/missing_samples.rs` draws a scene, and plays it whole and then through a fault. A fault is thinning of 2 to 100 times, or loss of 30 to 98% in bursts, or both. The floods come in the fault and again 20 s after it. A second test plays steady GRE, which is a flood as soon as its baseline is too low.

| code | too wide | later flood missed | steady host named |
|---|---|---|---|
| before | 10 of 40 seeds | 3 of 40 | 2 of 30 |
| heard time for names; no learning of untested classes; past weights | 0 of 48 | 2 of 48 | 1 of 90 |
| "tested" counts only the samples at hand; routers with no sample follow the others | 0 of 150 | 0 of 150 | 1 of 150 |

The last row's failure is described below, and is fixed.

## Names

| option | why, or why not |
|---|---|
| Scale the rule's rate by the heard time | It would name floods under loss. But a few samples in 20 ms of heard time then stand for seconds, and load would add names. Not built. |
| Scale each router's samples by its own heard time | A router that lost all its exports in the span has no sample to scale. With 95% lost at random, in datagrams of 20 ms, that is 60% of them in a flood's first 200 ms. |
| Scale by the group's heard time | It misses a flood through a few lossy routers among many sound ones. |
| **The larger of those two, only for the choice of a prefix** | An estimate that is too high makes a name narrower or later. |

Only time that is known to be lost counts, so a cell with no loss gets exactly the names that it did. A router that has been silent for 256 s no longer counts.

## Learning

| option | why, or why not |
|---|---|
| Learn nothing from thinned or lossy time | A relay's budget can thin for good, and its cell would never be warm. Not built. |
| Skip any round that has tripled | One heavy sample triples a thin service. Only its empty rounds would be learned, and its baseline would sink. Not built. |
| **Skip a round that has tripled beyond chance and passes the floor** | An idle host's single heavy sample is beyond chance, and a busy one's is not. |

Samples count as missing against the weight that the baselines were learned at. So lasting thinning becomes a router's sampling rate, and learning goes on.

The chosen rule was wrong four times at first:

- A round of 3 s with six samples was scaled up to a window, and counted as tested. Six of 256 floods were then learned by luck.
- In a first start with 84% lost, a baseline of two heard seconds was too low, and so kept its class from being learned. The baseline's doubt now counts.
- Routers that joined a service late had lacked samples, so their traffic was never learned, and was named when they became warm. An older test of the rig caught that. Only routers with a baseline can now hold a class back.
- With over half lost, no new service was learned, however many samples showed its shape. An independent tester had three named when they doubled afterwards. Such traffic is now held back only if it may pass its ceiling.

## Left open

- Loss that sFlow's weights make up for, and a router's own drops, do not count as missing samples.
- A flood under twice its ceiling, or six times its baseline, can still be learned if up to half of its exports are lost.
- An open carpet's review makes up for no loss, so a host in it stands apart later.

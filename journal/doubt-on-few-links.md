# A third answer for a rise on a few links

**This is a trial, and not in the product.** [The patch](../experiments/links-third-answer/third-answer.patch) applies to 612e7618. It also holds the status's reasons for a late router and for a block with no name (`Doubt`, `Calm::Unnamed`).

## The problem

Short UDP or the usual mix on a few links is a flood, a game or a failover. 0.7.0 guessed which from repeated blocks of sources and destinations, from a history of visited blocks, and from the links' claimed normals. Five known issues were wrong answers of those guesses, in both directions: forged sources or two blocks in turn read clear, and a large failover or three games in a row raised an alarm. [Each earlier fix](bugs/few-links-were-late-or-missed.md) had traded one for the other.

## What the patch does

More than f + e witnesses whose rises pass the cell's floor deny the clear. The alarm stays for hostile classes, for q + e + 1 witnesses of short UDP, and for the median. The judge reads no normal and no source address for this.

| option | why not |
|---|---|
| Leave a rise that is aimed at one protected block to the tracker | A walk has one block at each moment, so without the history of visits it would read clear, where 0.7.0 alarmed. Argued |
| Keep the threshold of 1.7 times the cell's normal for the usual mix | It needs the links' normals, which a new judge lacks for seconds, and it read clear in a flood of 5 times on a fifth of the links |
| Hold the doubt for 2 s, as 0.7.0 held its one case | Every named flood of short UDP would end in a second of unknown, since the attack's lease ends before the calm begins. The floor falls to 70% instead. Argued, and the chosen form has a test |
| Learn a doubted rise after ten minutes | An attacker could triple a few links' normals every ten minutes. The ordinary learning stays: 160 minutes for four times the normal, and 556 for ten times |
| Always ask f + 3 witnesses of short UDP | In cells of up to 13 routers that would take the rule of q + e + 1 from a scattered flood. So two links of an unaimed service and the liars still alarm |
| List the rise in a status's `unconfirmed` | Its `victim` is a prefix for every reader of 0.7.0, and a policy may act on it. A null would break those, and a /0 could be diverted. It is the cell's `unconfirmed` |

## What it costs

On four seeds of `calm-trusting.toml`, regions read unknown for 1.14, 0.00, 0.40 and 0.12% of the time before, and 1.17, 0.00, 1.05 and 0.59% after. That misses the aim of 0.5%. On one seed of `calm.toml` it was 0.51% and 0.52%. No attack was false.

## What is missing

- **History.** The patch lists the rise in neither the status's `unconfirmed` nor `/v1/unconfirmed`, so floods that 0.7.0 recorded would leave no trace. It must be listed, in a form that meets the table's last objection.
- **Availability.** The means of the four seeds (71200 to 71203, `rig evaluate`) are 0.42% unknown before and 0.70% after. Nobody has traced the rise. Try first to leave a rise that is aimed at one protected block to the tracker: the table's objection to that is only argued.
- **Tests.** The judge's and the node's tests and the rig's `links::` passed before a rebase. The rewritten tests have not been reviewed for strictness. The score, judge, node, sim, evaluate, `links::` and drill tests must all run on the result.
- **The patch was cut from a larger change, and has not been built since.** Its lines of the manual and the changelog, and the rig's tests, may still mention `explained_by` or the exports that a collector with an empty disk keeps. Their code is not in it.
- **The promise.** This is less than promise 3 says, and the changelog and `docs/promises.md` must say so when it lands.

The status's reasons are in the product, and their node test passes, so leave them out when you apply the patch.

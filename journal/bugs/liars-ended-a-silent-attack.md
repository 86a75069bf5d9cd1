# Liars ended an attack whose honest witnesses were silent

**Found by** an independent test, run by a model.

**How it showed** In a cell of 100, 25 liars claimed a flood more loudly than its 45 routers, and stopped once those had fallen silent. A collector restarted, and the attack ended.

**Cause** A run lists its 32 loudest witnesses, and the tracker that adopted it listened only to those. Only 7 of them were silent.

**Fix** A run also says how many witnesses it has. For those that it does not list, the adopting tracker listens to the least heard routers of the group. While a run has no more than 2f witnesses, each further one is reported.

**What did not work** Longer lists were rejected, since 2f + 1 witnesses of a large cell do not fit a datagram.

**Cost** After a restart, a flood through over 32 routers stays open while more than f routers of its group are silent, even if they never carried it.

**Test** `liars_that_fill_a_runs_list_of_witnesses_do_not_end_its_attack_at_a_restart`.

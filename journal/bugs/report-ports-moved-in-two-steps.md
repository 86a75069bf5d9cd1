# Moving the servers' report ports in two steps blinded the cluster

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** `apply` refused to move all three at once, and advised two steps. Both exited 0. Every server was ready, the region read unknown, and a flood was not recorded until the servers were restarted.

**Cause** A server opens its sockets only at a start. `apply` took a judge's answer on the peers' port as proof that collectors could reach it.

**Fix** A server that holds a revision says whether it listens for reports where that revision says. Only such a one counts as the judge that a cell keeps. `apply` also says that a moved server needs a restart.

**What did not work** On paper, refusing to hold any revision until the restart: that would hold up a token's revocation too. My first version compared the sockets exactly, and the next tester was refused for writing a name in place of the same address. Now a name counts by its port alone, so one for another of the host's addresses is not caught.

**Cost** One byte more in an answer between servers.

**Test** `a_cells_last_judge_moves_only_once_another_listens_at_its_new_address`.

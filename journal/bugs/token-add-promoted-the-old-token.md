# `token add` made an old read token an admin's

**Found by** an independent test, run by a model.

**How it showed** `apply` said that it revoked the read token, which then took a backup.

**Cause** The role belongs to the name's table. `token add --role` overwrote it and kept the digests.

**Fix** A token's role never changes: the command, `init --update` and the servers all refuse.

**What did not work** Nothing else was tried.

**Cost** To change a role, one revokes the token and hands out another.

**Test** `a_token_never_returns_and_never_changes_its_role_under_any_name`. `a_token_that_init_wrote_has_the_role_of_its_table` now founds its cluster with the lowered role, since no revision may lower it.

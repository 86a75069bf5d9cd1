# Two token commands lost the only admin token

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** From the admin token's second rotation on, `token add admin` and `token revoke admin --old` with no `apply` between them left no token that the servers knew.

**Cause.** `revoke` rewrote `admin.toml`, the last copy of the token in force.

**Fix.** A token command is refused if no admin token that is in force would stay. `apply` refuses such a revision anyway.

**What did not work.** Refusing it for the first token too would stop an operator from replacing that before the cluster is founded. So I let it pass always, since it stays in `secrets.toml`. The next tester showed that no command puts it back. Now it passes only until the first `apply` has spent the folder's founding token.

**What is left.** A folder cannot tell that its servers run until something is applied from it. So a cluster whose last deployment step was skipped can still be locked out, until `initial = true` is put back in `cluster.toml`. A `known_bug` test in `tests/runbooks/access.rs` shows it.

**Cost.** None.

**Test.** `the_last_admin_token_in_force_is_kept_until_another_is_applied`, in `tests/setup.rs`, and `the_first_admin_token_is_kept_until_another_is_applied`.

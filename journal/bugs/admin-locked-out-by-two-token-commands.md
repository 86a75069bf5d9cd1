# Two token commands lost the only admin token

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** From the admin token's second rotation on, `token add admin` and `token revoke admin --old` with no `apply` between them left no token that the servers knew.

**Cause.** `revoke` rewrote `admin.toml`, the last copy of the token in force.

**Fix.** A token command is refused if no admin token that is in force would stay. `apply` refuses such a revision anyway.

**What did not work.** I first let it pass for the token that `init` wrote, so that an operator could replace that before the cluster is founded. The next tester showed that no command puts it back. Then it passed only until an `apply` had spent the folder's founding token, and the tester after that locked out a running cluster whose first `apply` had been skipped. A folder cannot tell whether its servers run, so now there is no exception.

**Cost.** The first admin token can be revoked only once the servers run and another has been applied.

**Test.** `the_last_admin_token_in_force_is_kept_until_another_is_applied`, in `tests/setup.rs`, and the two tests named `the_first_admin_token_is_kept_...` in `tests/runbooks/access.rs`.

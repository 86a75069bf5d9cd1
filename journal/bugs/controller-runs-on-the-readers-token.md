# The packaged controller ran on the readers' token

**Found by** a reading of the manual against itself, by a model.

**How it showed** Set up by the manual, any holder of `reader.toml` could report false diversions. Adding a `controller` token silenced the packaged controller.

**Cause** The steps and the unit named `reader.toml`.

**Fix** The steps issue `controller-token`, and the unit reads that file. The package links it to `reader.toml` where there is none, so an upgraded host goes on as before.

**What did not work** Having `init` issue the token would stop every script that starts a controller with `reader.toml`.

**Cost** One more `apply` at the start.

**Test** `each_role_may_do_its_own_and_a_revoked_token_nothing` has the rule. The unit has not run under systemd.

# Two commands at once undid a revocation

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** `token revoke` exited 0 beside a `token add`, and the token still worked after `apply`.

**Cause** Each read `cluster.toml`, changed it and wrote it back, with no lock.

**Fix** `token`, `rotate` and `init --update` lock the folder for their whole run, the clients' files included.

**What did not work** A lock inside `Deployment::revise` was the first idea. It would end before the clients' files are written, and one that lived in the `Deployment` would stop a caller that revises twice.

**Cost** The second command waits.

**Test** `commands_that_change_a_folder_at_once_all_take_effect`.

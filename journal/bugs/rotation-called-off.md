# Two rotations gave one number to different secrets

**Found by** an independent test of the operator's tools, run by a model. A second one broke the first fix.

**How it showed** A rotation was called off after its files had been copied. One server missed the file of the next, and `apply` passed all the same. That server gave a collector a key that the others refused, and linked to nobody after a restart. Two copies of the deployment's folder could do the same.

**Cause** Each `rotate start` drew new secrets, and a revision named them only by their number.

**Fix** `rotate start` also writes `secret_mark`, a one-way function of the new secret, and makes the file version 2. A server takes no revision whose mark its file does not fit, so `apply` is refused. The folder's commands check `secrets.toml` against it.

**What did not work** The first fix took up the secrets of the rotation that was called off. A file that had leaked from then outlasted the next whole rotation, and the command said that it had written new secrets. A server's own `cluster.toml` is not checked, since it may be the one that was called off.

**Cost** One more optional key in `cluster.toml`, which earlier releases refuse.

**Test** `a_rotation_after_one_that_was_called_off_has_new_secrets_and_takes_no_server_with_the_old` and `a_copy_of_the_folder_that_drew_other_secrets_applies_nothing`.

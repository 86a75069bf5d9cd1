# Two rotations gave one number to different secrets

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A rotation was called off after its files had been copied. One server missed the file of the next, and `apply` passed all the same. That server gave a collector a key that the others refused, and linked to nobody after a restart.

**Cause** Each `rotate start` drew new secrets, and a revision names them only by their number.

**Fix** `rotate start` takes up the secrets of a rotation that was called off.

**Cost** If those secrets have leaked, it takes two rotations to be rid of them. Two copies of the deployment's folder can still draw different secrets for one number. A digest in the revision would catch that, and would change the format of `cluster.toml`.

**Test** `a_server_with_the_file_of_a_rotation_that_was_called_off_takes_part_in_the_next`.

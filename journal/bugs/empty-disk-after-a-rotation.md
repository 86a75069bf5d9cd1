# After a rotation, a server with an empty disk could not link

**Found by** an independent test of the runbooks, run by a model.

**How it showed.** The secrets had been rotated. Later two of three disks were lost, and the runbook for a lost majority left every server down.

**Cause.** An emptied server starts from its own `cluster.toml`, which `apply` never updates. By that it showed the retired certificate, though its file held the new one too. So it could not link, and could not learn of the revision.

**Fix.** Both ends of a TLS handshake list the authorities that they trust. A server shows the certificate of its revision if the peer lists that authority, and otherwise the other one in its file.

**What did not work.** Nothing else was tried. Noting the generation beside the server's file was dropped on paper, since that note cannot be written everywhere.

**Cost.** The first message of a handshake grows by the authorities' names. Whom a server trusts has not changed.

**Test.** `an_empty_disk_rejoins_after_a_rotation_though_its_cluster_file_is_from_before` in `tests/runbooks/rotation.rs`.

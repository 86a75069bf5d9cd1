# A collector ran an unapplied file because it had another key

**Found by** a reading of [an earlier fix](collector-on-a-lost-revision.md), by a model.

**How it showed** A collector was restarted on a file with its next key, before `apply`. It ran that file, whose key no server took.

**Cause** The kept revision was tied to the key in the file. Without that, a collector whose key had been revoked would have ignored its new file.

**Fix** Only the servers know which key counts. So the collector starts on the revision that it kept, and asks under both keys until it runs the later revision or its key. It takes what either is offered.

**What did not work** Nothing else was tried. A file with another key and no later revision is still a new start: it is of another deployment, or follows a restore.

**Cost** While the file is not applied, the collector polls 0.4 s more slowly, and servers count its questions as of an unknown key. After a revocation it reports under the old key until it has fetched its revision.

**Test** `a_collector_whose_later_file_has_another_key_runs_that_only_once_it_is_applied`.

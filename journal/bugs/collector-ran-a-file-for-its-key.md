# A collector ran an unapplied file because it had another key

**Found by** a reading of [an earlier fix](collector-on-a-lost-revision.md), by a model.

**How it showed** A collector was restarted on a file with its next key, before `apply`. It ran that file, whose key no server took.

**Cause** The kept revision was tied to the key in the file. Without that, a collector whose key had been revoked would have ignored its new file.

**Fix** Only the servers know which key counts. So the collector starts on the revision that it kept, and asks under both keys while its file is later, or no server answers. It takes what either is offered.

**What did not work** The first version asked under the file's key only while that file was later. A test of the operator's tools then restored a backup from before a rotation, and the collector stayed on its dead key even with the folder's file. A file with another key and no later revision is still a new start: it is of another deployment, or follows a restore.

The second waited for an offer. A server with no quorum and a later file makes none, so a test of this fix, run by a model, lost a flood under the dead key. Now a collector runs its later file if a server answers that key, refuses the other and offers nothing. Its test is `a_collector_whose_key_was_replaced_is_heard_by_a_server_that_has_no_revision_to_offer`.

**Cost** While the file is not applied, the collector polls about half as often, and servers count its questions as of an unknown key. After a revocation it reports under the old key until it has fetched its revision.

**Test** `a_collector_whose_later_file_has_another_key_runs_that_only_once_it_is_applied` and `a_collector_whose_key_a_restore_has_lost_goes_back_to_the_key_in_its_file`.

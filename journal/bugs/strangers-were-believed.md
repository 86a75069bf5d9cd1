# A stranger or a replaced machine took a healthy member out

**Found by** two independent tests, of the server and of the runbooks, each run by a model.

**How it showed.** A server of another deployment had one wrong peer address, and the member at that address retired for good. And a member that had been replaced at a new address stopped counting when its old machine booted, so one more failure stopped alarms.

**Cause.** A greeting was believed on its names alone. The secret was compared only between equal revisions, and after the test for "you were removed". Any process with a server's name was taken for it, and its key for datagrams replaced the real one's.

**Fix.** A greeting has a fingerprint of each secret in its sender's file, and counts for nothing unless one is shared. It also names its process. A server hears only the process that answers where it dials that name, or one with a newer
revision. While none answers, it refuses one whose older revision has another address.

**What did not work.** Nothing else was tried. Comparing addresses alone was dropped on paper: a live server whose address is only spelled anew would be shut out before it could learn of that.

**Cost.** The protocol is now version 3. A machine that reboots within a second may be refused until the link to its former process has timed out, which is a second at most. Nothing could be sent to it in that time anyway.

**Test.** `a_server_of_another_deployment_is_refused_and_removes_nobody` in `crates/server/src/peers/hello.rs`, and `the_old_machine_of_a_member_that_has_moved_is_shut_out` in `tests/runbooks/members.rs`.

# A revoked token returned at a server or hub whose disk had been full

**Found by** an independent tester, with a small tmpfs under one server and under one hub.

**How it showed.** A token was revoked while the disk was full. Space was made, and the process refused the token. After a later
restart with no peer in reach it admitted the token again, and a hub handed it a whole backup. A recovery from that server's disk also
lost every change of the configuration from that time.

**Cause.** Server and hub each tried once to save a version, and only logged a failure.

**Fix.** Both now use `Saver`, which writes the newest version and retries each second. That leaves a restart while the disk is still
full. For it, the revision that last changed the tokens is noted in a file that is allocated at the start and overwritten in place. A
process that starts with an earlier revision answers every token with 503 until it has the later one. A recovery resets the note, and
so does a hub that hears of a rebuilt zone.

The note could have listed the revoked tokens themselves, so that others would go on working. But a list of fixed size overflows, and
would then need the 503 too. The note is written beside the revocation and not before it, so that a stuck disk cannot delay one. A
kill within that write leaves the process like one that was cut off during the revocation.

**Tests.** `a_start_knows_of_every_change_of_tokens_and_with_space_has_the_last_version` fills and frees a disk at random among
revocations and restarts. On real processes: `a_revocation_is_applied_beside_a_full_disk_and_no_restart_undoes_it` and
`a_hub_with_a_full_disk_learns_of_a_revocation_and_no_restart_undoes_it`.

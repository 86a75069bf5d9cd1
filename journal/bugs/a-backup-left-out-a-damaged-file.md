# A backup silently left out a damaged file of traffic

**Found by** an independent tester.

**How it showed** One bit was flipped in a file of one member's `traffic/`. That member served a backup without the step, with exit 0, though both peers had it.

**Cause** The store gave the same answer for a file that was pruned, damaged or unreadable, and the backup skipped all three.

**Fix** An online backup breaks off at a damaged or unreadable file, so the client asks the next member. If every member fails, or the server is stopped, the backup has a note that names the file, and the command exits 1.

Any read removes a damaged file, so the next backup would have lacked it silently too. The store therefore remembers such a file until it is replaced, pruned, or named in a backup's note.

**Still open** That memory ends with the process. After a restart the first pass of copying brings the file back if a peer has it, but a second `ledger backup` of a stopped server does not name it.

**Test** `a_backup_has_a_damaged_file_from_another_member_or_says_that_it_lacks_it`.

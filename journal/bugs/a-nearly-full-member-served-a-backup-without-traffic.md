# A nearly full member served a backup without its traffic

**Found by** an independent tester.

**How it showed** A member whose disk was 92% full stopped saving traffic, and still served a backup, with exit 0. The restore had 1 of 6 steps, though both peers had all.

**Cause** A backup waited only for the passes of copying that are owed after a start. Readers also ask whether the peers have lately had more traffic.

**Fix** A member answers 503 unless it has room and its traffic is current. A lone member has no peer to compare with, so it needs only room.

That alone would leave no backup of the ledger when all disks are nearly full, which is when an operator wants one. So if every server fails, the client asks again with `Prefer: handling=lenient`. The backup then has a note on what it lacks, which `backup` and `restore` print, and `backup` exits 1.

**Still open** The second round takes the first member that answers, not the one with the most traffic. `ledger backup` cannot know what a stopped server failed to save.

**Tests** `a_nearly_full_member_leaves_the_backup_to_another_and_the_last_says_what_it_lacks`, `a_lone_member_that_is_nearly_full_gives_a_backup_that_says_what_it_lacks`.

# Four faults of restores, moves and rotations that are still open

**Found by** an independent test of the latest fixes, run by a model. Each showed on real processes, and not in its control. No fix has been tried, and none has a test in the repository yet.

| how it showed | cause, by reading | brought in by |
|---|---|---|
| A backup with a hole was restored to a member that was behind the hole. `restore` exited 0, and `recover` stopped at the hole and used five numbers again. | `Backup::mend` drops the backup's checkpoint. | A gap in [backups with holes](one-lost-slot.md). Before those, no backup could be made at all. |
| Every server got new addresses, and a collector was restarted on its new file. It reported to the old ones, and floods before the `apply` were never recorded. | A collector starts on the revision that it kept. | [That fix](collector-on-a-lost-revision.md). It stays, since the old bug came at every start on an unapplied file. |
| A server's file from a rotation that was called off still joined after the next rotation. | `rotate start` takes up the same secrets, though it says that it wrote new ones. | [That fix](rotation-called-off.md). |
| A server that restarted on a full disk read unknown until there was space. | Not traced. | A gap in the fix for such a start. |

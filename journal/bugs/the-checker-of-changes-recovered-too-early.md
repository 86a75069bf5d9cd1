# The checker of changes recovered from a disk that was still catching up

- **Found by** CI, once. Under load it then failed in 21 of about 90 runs.
- **It showed** as a lost row after `ledger recover`, in `random_administration_loses_no_acknowledged_change_and_revives_no_token`.
- **Cause.** The test pauses a member, changes a row at the other two, and then erases those two. It took a backup as proof that the survivor had stored everything. A backup takes the configuration from memory, and a member that was outside the majority saves it a moment later. In each of three failures that were examined, the recovery had rightly said that the last version was missing.
- **Wrong guesses.** That the abandoned request had run after all, since its row was always the lost one. Then that the recovery's merge lost a row which the API had taken back. Printing the recovery's own words settled it.
- **Fix.** The test also waits until the survivor's disk has the version. Nothing promises that one disk of three holds each change. Making the backup wait for the disk would have served only this test, and would refuse backups on a full disk.
- **Test.** The mended test passed 60 runs of 60, twelve at a time on a busy machine.

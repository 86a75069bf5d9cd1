# Putting a collector's clock right recorded its floods again

**Found by** an independent test, run by a model.

**How it showed** A collector that was an hour slow restarted with the right time. Its flood got a second attack, an hour early.

**Cause** Tapes were aged by the wall clock. An outbox that had never been told the time kept its wrong dates too.

**Fix** Each frame names the machine's boot. Within one boot the monotonic clock ages a tape, and unchecked runs become the new process's own, which the ledger corrects. Across a reboot, a tape goes by the later of its own date and the servers' that is not in the future. That last choice has no test.

**What did not work** We dropped the idea of one small file for the boot, since frames of earlier boots outlive it. A reboot before any server has told the time still misdates: the files do not say which clock was wrong.

**Cost** Tapes have format 2. Each frame grows by up to 20 bytes.

**Test** `a_step_of_the_wall_clock_does_not_age_a_tape` and `a_wrong_clock_misdates_no_flood_if_only_its_owner_restarts`.

# A restart with a mended clock recorded an attack on whole links an hour early

**Found by** an independent test, run by a model.

**How it showed.** A collector whose clock was an hour slow saw a victim's flood, and was restarted with the right time. The flood was recorded again, on whole links and an hour early.

**Cause.** Saved [spells](../spells.md) kept the dates of the old process's clock, so the victim's flood no longer explained them.

**Fix.** Until the machine reboots, its monotonic clock dates them. After a reboot they are still misdated, which is a known issue.

**Cost.** A few bytes for each saved page.

**Test.** `a_restart_after_a_step_of_the_wall_clock_does_not_move_a_kept_flood`, in `crates/collector/tests/tracking/links.rs`.

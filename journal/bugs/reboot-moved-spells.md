# A reboot with a stepped clock recorded floods on whole links again

**Found by** an independent test, run by a model.

**How it showed.** A twin that was cut off, stepped by 9 s and rebooted recorded both of its floods a second time.

**Cause.** Saved spells were taken to be by the new process's clock.

**Fix.** They are saved with whether a judge had borne their clock out. If so they keep those dates, and wait until a judge has borne out the new one.

**What did not work.** Nothing else was tried. Dates that no judge ever checked are still taken as they were.

**Cost.** One byte for each saved page.

**Test.** `a_twin_that_reboots_after_a_step_of_its_clock_records_no_flood_again` in `lab/rig/tests/rig/links.rs`.

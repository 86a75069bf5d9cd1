# A sender's crash lost its last floods on whole links

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** Spells reached the disk only with the baselines, every 5 to 30 s.

**Cause.** They share a file.

**Fix.** While links show a flood and no judge answers, that file is saved 20 times as often.

**What did not work.** A file of their own was not built.

**Cost.** Up to 4 MB a second of writes in that time, or more if the file is over 6 MB.

**Test.** `senders_that_crash_just_after_an_unheard_flood_have_kept_it` in `lab/rig/tests/rig/links.rs`.

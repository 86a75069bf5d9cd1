# Servers that stood still recorded an attack with no victim in the calm

**Found by** an independent test, run by a model.

**How it showed.** One server restarted just after three floods had ended, and all then paused for 3.4 s.

**Cause.** A finding can wait through the pause, since a new flood is held back for its victim. A server that has yet to hear the members' time checks its clock by its findings. So it set that clock back by the pause, and later moved its runs forward by as much.

**Fix.** A finding that is over a lease old, by both the machine's clock and the members', is dropped. Senders keep such a flood as spells.

**What did not work.** We first suspected a heartbeat that leaves before its run has lapsed, but the outbox already holds that back. The script did not show the bug in 53 tries on the build before the fix, nor the rig in 24 scenes. So this is a cause, and may not be the only one.

**Cost.** None known.

**Test.** `servers_that_stand_still_record_no_flood_in_the_calm` in `crates/node/tests/node/links.rs`.

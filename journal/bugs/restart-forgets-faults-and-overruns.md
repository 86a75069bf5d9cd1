# A restart forgot which faults were old, and who had no room

**Found by** an independent test of the latest fixes, run by a model, and by reading.

**How it showed.** A template never came, and the collector restarted as a flood ended. The attack stayed open for ten minutes. And after a restart, services that had had no room were named as they got a trial.

**Cause.** The saved normals held neither. So every fault was newer than the flood's last sight, and every new key had always been quiet.

**Fix.** The second format of the normals holds each router's busiest key with no room, and its faults that every open attack has been seen through. A fault that holds an attack is not saved, so it is new again. Both move with a router.

**What did not work.** Saving the sketch of [an overrun router](overrun-router-forgets-its-keys.md) was dropped on paper: it is megabytes, every 5 s.

**Cost.** 0.4.0 cannot read the new format, and learns afresh after a rollback. With no state file, a flood that ends during the restart is still held by such a template.

**Test.** `nor_does_one_that_stood_before_a_restart_in_which_the_flood_ended` and the two after it in `lab/replay/tests/traps/faults.rs`, and `services_that_had_no_room_are_no_attacks_after_a_restart`.

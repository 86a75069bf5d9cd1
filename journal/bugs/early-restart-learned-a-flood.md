# A restart just after a first start learned a flood

**Found by** a test of ours.

**How it showed** A flood began 13 s after a first start, and is named at 17 s. With a crash at 12 to 17 s it was never named.

**Cause** The baselines that were saved at 15 s covered 5.4 s, where 6.4 make a router warm. The rest was learned after the restart, from the flood.

**Fix** A key that is not followed has been quiet until 5 s ago. Once that makes 6.4 s, the routers are saved as warm, and the keys that were busy from the start as cold.

**What did not work** That helps from 11.4 s on, and baselines are saved every 5 s. An earlier crash is a second cold start. Keys that had no room are cold in any case.

**Cost** None.

**Test** `a_restart_just_before_a_first_start_is_warm_keeps_what_was_known_to_be_quiet`, in the rig, and `a_flood_that_begins_as_its_routers_run_out_of_room_is_named`.

# A paused server that was cut off said clear once its clock had been put right

**Found by** the simulator, in seed 50016240.

**How it showed** A machine was restored from a snapshot while another member's clock was ahead. It was cut off, and said clear for 400 ms after its own wall clock was corrected.

**Cause** Its lease on the ledger ran by the monotonic clock, which had stood still. Its corrected clock and the fast one that it remembered made a known time, so the old lease was granted anew from now.

**Fix** The lease also ends at the latest time that it could have ended when it was given.

**What did not work** Nothing else was tried.

**Cost** When most clocks leap ahead, regions read unknown until the next heartbeat, which is 100 ms.

**Test** `a_lease_on_the_ledger_ends_when_the_time_leaps_past_it`.

# A slow clock at a restart backdates a kept run

**Found by** the simulator, with seed 93008658.

**How it showed** A false attack on whole links was recorded, which began an hour before any flood.

**Cause** A server restarted with its clock an hour behind, and sent a rightly dated run of its earlier boot. The members' time was unknown then, so `News::add` believed the sender's stamp. The run seemed to lie an hour after the sender's start, and was moved back to that. The right dates came 0.2 s later, but `merge` keeps the earliest onset.

**Fix** While the time is unknown, the sender's start is reckoned from the fold's date.

**Cost** A run that really is from the future is then put later, by as long as its batch has waited.

**Test** `a_slow_clock_at_a_restart_backdates_no_kept_run`.

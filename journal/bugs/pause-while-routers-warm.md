# A pause of the collector warmed new routers that had learned nothing

**Found by** an independent test of detection, run by a model, within the hour of the change that caused it.

**How it showed** A collector was paused for 11 s while three routers were new. Their standing VPN became an attack.

**Cause** Nothing is learned across a long stall, but its time still counted as time for which the routers were heard.

**Fix** A router that is not warm at a long stall starts again from its end.

**What did not work** Forgetting when the router was last heard passed in virtual time, and failed on real processes. There the socket's backlog comes with its old times, which I take to have counted again.

**Cost** Those routers are cold for 16 s more.

**Test** `a_pause_does_not_warm_routers_that_are_new`. It has no backlog.

# A collector missed the end of a maintenance

**Found by** two independent testers.

**How it showed.** A window ended while the servers were down, or while their datagrams to the collectors were dropped. A flood through those routers was in no attack, no time was listed, and the region could read clear. In a trial of [stale owners' yielding](../a-stale-owner-yields.md) it was worse. A restarted twin named three such floods, and the other collector, which still ignored their routers, passed for current and overruled all three.

**Cause.** A note named the routers in maintenance but not when their windows end, and a collector changed its set only on a note. Its watched time did not say which routers it had left out.

**Fix.** A note gives each router's time left, and the collector brings the router back by its own clock. A watch names the routers that it left out. Where the ledger has those in service they count as missed, so that watch overrules nobody, and with more than f of them the time is listed as unwatched.

Ending all windows whenever notes stop would have needed no new field. But an outage of the servers would then teach the baselines a drained router's traffic.

**Left.** If an operator ends a window early, a collector that hears no server ignores those routers until the planned end. The region can read clear meanwhile, and the time is listed as unwatched.

**Test.** `an_owner_that_leaves_out_routers_is_current_only_while_those_are_in_maintenance` and `a_window_ends_on_time_at_a_collector_that_hears_no_server`.

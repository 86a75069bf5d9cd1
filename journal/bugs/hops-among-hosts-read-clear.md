# UDP that hopped among a block's hosts read clear

**Found** by our own sweeps of carpets, and listed as open in 0.8.0. A review of the code found the first cause.

**How it showed.** UDP that only a ceiling makes a flood went to one host of a /16 after another, at twice the block's ceiling. It got no name, and with 20 or 50 ms on each host its region read clear throughout.

**Cause.** A block's rise was excused by its seven busiest hosts, and by any number of servers under their ceilings. Each visit counted as at least 54 ms, so a short one looked like a modest server. The seven were excused whatever they had, which in a short window was most of the flood. What remained had to pass the whole block's ceiling.

**Fix.** A host that the traffic has left explains nothing, and a flood that has left two hosts is held to a host's ceiling. See [what an excuse explains](../what-an-excuse-explains.md).

**Test.** `twice_a_blocks_ceiling_ends_the_clear_in_two_seconds_whatever_its_dwell_links_or_company` and `hops_that_are_only_just_over_the_blocks_ceiling_do_not_read_clear_either`, in the rig's `carpets/unnamed.rs`. Both fail without the fix.

# Six reflectors were matched only in part

**Found by** playing the miner's test of common floods on 40 other seeds, of which 23 failed.

**How it showed.** Each failure that was looked at had six reflectors through 100 routers, with three samples at each and f = 4. The first rules matched 94.6 to 95.0% of the packets, or 83%.

**Causes.** One rule took ports 54 to 442, and gave up packets of up to 300 bytes to spare NTP, which the flood did not use. And the search narrows each box to what more than f routers show, again and again until it stays the same. Each turn takes off four routers' extremes, so a reflector's box of 33 samples wore away to nothing.

**Fix.** A rule for a range of source ports is cut to the ports that the flood has, if it can then do without its lengths. A box for one source port is narrowed only once.

**Wrong guesses.** That the eight rules were used up before the needless ones were taken out, and that other boxes used up the search's steps. Neither fix changed a result. Printing each box did.

**Still open.** One of those 40 seeds still lacks a reflector's rule at its first read, perhaps since a box can also wear away before it has one source port. `known_bug_a_reflector_that_is_spread_over_many_routers_can_lack_its_first_rule` shows it.

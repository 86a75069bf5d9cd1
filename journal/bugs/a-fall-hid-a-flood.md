# A fall on other links hid a flood

**Found** by our own tests of the rule for failovers, and listed as open in 0.8.0. The property test for the fix showed that it was wider than listed.

**How it showed.** A flood of the usual mix on a few links read clear while other links lacked half as much traffic. That traffic could have left the cell hours before. A liar could make the fall of one large link count, and a flood that began during a large failover was hidden too.

**Cause.** The judge forgave the whole rise if the falls came to half of it, and never asked when either had begun.

**Fix.** The falls must come to four fifths of the rises, and explain only rises that began with them. See [what an excuse explains](../what-an-excuse-explains.md).

**Test.** `no_earlier_fall_or_failover_hides_a_flood_whatever_a_liar_says` in the judge's `links.rs`. In the rig's `links.rs`, `a_fall_on_other_links_hides_no_flood_of_the_usual_mix_that_is_larger_or_later` and `a_failover_reads_clear_until_a_flood_joins_it` both fail without the fix.

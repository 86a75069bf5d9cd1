# Short answers ended a DNS attack in mid-flood

**Found by.** An independent test, run by a model.

**How it showed.** A resolver under 30,000 amplified answers a second also got 300,000 short ones. The attack ended, and the region read clear. Requests that joined a SYN flood were open to the same.

**Cause.** Other traffic raised the rate that an open flood needs, even above what the flood had had before that traffic came. For DNS that came with the fix for a busier resolver that held an attack open.

**Fix.** For every shape, that rate may grow only to three quarters of what the flood surely has (`flood/excuse.rs`). It is not lowered when the flood falls, so a service still holds nothing open. The bound goes if the flood's kind of packet more than doubles along with the other traffic, since the flood's end would then not show.

**Cost.** A flood that such traffic outgrows in its own kind of packet still ends. Where few samples make the sure rate low, a large crowd can hold an attack longer.

**Test.** `traffic_that_would_explain_a_flood_does_not_end_it_until_it_falls`, in the rig.

**What failed.** At first the bound stood still while other amplifiers than DNS were in the flood. It was then too low when those stopped, and a resolver held the attack open.

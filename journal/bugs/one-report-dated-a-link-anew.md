# One report dated a link's fall or rise anew

**Found by.** A review of the rule for failovers.

**How it showed.** Links that hovered at half of their normal renewed an old fall, which hid a flood. A failover whose links dipped together read unknown from then on.

**Cause.** A single usual report cleared the date.

**Fix.** A link keeps its date until it has been usual for 10 s.

**Cost.** If traffic returns for under 10 s and then fails over to other links, the region reads unknown.

**Test.** `links_that_hover_at_half_of_their_normal_renew_no_old_fall` and the two tests after it, in the judge.

# Late word of whole links lost its part before a campaign

**Found by** a review of the journal. Once 4,096 attacks had ended, a late run on whole links lost whatever part of it lay before them.

**Cause.** To keep reviews short, that time counted as settled for every run that outlasted it, even one that no fold had seen then.

**Fix.** A run that is new, or waits to be recorded, is held against the last 28,672 ended attacks, which are always remembered. Beyond those its part is still lost.

**Test.** `late_word_of_whole_links_keeps_its_part_from_before_a_long_campaign`.

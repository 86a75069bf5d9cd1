# A hub's incomplete list ended unconfirmed floods

**Found by** an independent tester.

**How it showed** While two hubs reached different zones, running unconfirmed floods were told as ended again and again.

**Cause** The notifier took one hub's list as whole, since the other hub's stream made the missed region count as heard.

**Fix** A list that is `incomplete` ends only the floods that it lists as ended.

**Test** `a_list_that_lacks_a_zone_ends_only_the_floods_that_it_lists_as_ended`.

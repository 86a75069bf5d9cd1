# `explain` said "not under attack" beside silent routers

**Found by** an independent tester.

**How it showed** With 3 of a cell's 8 routers silent the region read unknown, but `explain` said "is not under attack", with nothing unanswered. It also named NTP and memcached alike, gave an exempt address a floor, and said "unless you set a ceiling" above "its ceiling".

**Cause** A tracker answered as long as it heard any one router, and the server never looked at the regions' statuses.

**Fix** A tracker counts its silent routers, and a cell or guard with more than f is unanswered. A twin that hears more is preferred. A region that reads unknown or partly watched is unanswered too, with its reason, since only the judges know of late and sparse routers. Either source alone would miss something: a region stays clear while one of its guards is deaf.

**Cost** While a group is deaf, an answer takes the full 0.7 s. Behind flow caches the finding stays `no-attack`, with a word on their delay, since it would otherwise be unknown for ever.

**Test** `it_cannot_rule_a_flood_out_while_more_routers_are_silent_than_may_lie`, `a_hub_lists_each_routers_floods_and_explains_an_address_from_every_zone`, and the page's `sums.test.js`.

# A returning server booked floods to the former customer

**Found by** an independent tester, before any release had it.

**How it showed.** While one server was down, a prefix went to another customer, ten of its hosts were flooded behind flow caches, and an unrelated prefix was added. The server came back before the export. Six of the ten attacks were booked to the former customer, who could then read them.

**Cause.** A server that has missed versions of the configuration takes only the last, and dates the end of its own version by that one. That date is only an upper bound. [The fix for cached floods](cached-floods-went-by-later-rows.md) took it for exact, and let the old version overrule the newer one that the collector had gone by. Exemptions were read the same way.

**Fix.** A server notes the date of the revision that directly followed its own version, when it sees that in the ledger. An earlier version names the customer, or excuses a flood, only for a time before that date. Otherwise the owner's version counts, as in 0.8.0.

Consecutive version numbers would have been a simpler test, but are no proof. A server that takes the next version when the ledger is already further on dates it by its own clock.

**Left.** The date is not stored. After a restart a server knows it only for the version before the ledger's last. A server that lacks the date judges a cached flood from before the change by the later row: it books it to the next customer, or raises an attack for exempt time.

**Tests.** `a_flood_after_a_change_is_the_next_customers_whichever_versions_the_server_missed` and `a_server_that_skips_a_version_books_no_cached_flood_to_the_former_customer`. What is left has `known_bug_a_server_that_missed_a_change_books_an_earlier_cached_flood_to_the_next_customer`.

# A flood on whole links needed a quarter of them, however few may lie

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** With f = 1, SYNs on 20 of 100 links read clear, against the promised f + e.

**Cause.** The promised rule [had been tried](../what-links-can-tell.md), and made attacks of exempt traffic.

**Fix.** [That is cured](unprotected-traffic-flooded-links.md), so a hostile class now needs f + e + 1 witnesses.

**What did not work.** With the usual wait of 40 ms, 17 of 18 carpets through 3 of 8 routers first raised an attack with no victim. Their names came up to 250 ms later, so such an alarm waits 500 ms, and misses the deadline. Short UDP and the usual mix keep their counts, since a game or a failover gives the same samples on fewer links.

**Cost.** A hostile class that a service raises sharply on so few links is now an attack.

**Test.** `a_hostile_class_needs_only_the_margin_beyond_the_liars` in `lab/rig/tests/rig/links.rs`. Two tests in `crates/judge/tests/links.rs` had pinned the old count for SYNs. Both now pin it for short UDP.

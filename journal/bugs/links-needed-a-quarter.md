# A flood on whole links needed a quarter of them, however few may lie

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** With f = 1, SYNs on 20 of 100 links read clear, against the promised f + e.

**Cause.** The promised rule [had been tried](../what-links-can-tell.md), and made attacks of exempt traffic.

**Fix.** [That is cured](unprotected-traffic-flooded-links.md), so a hostile class now needs f + e + 1 witnesses.

**What did not work.** Short UDP and the usual mix keep their counts, since a game or a failover gives the same samples on fewer links.

**Cost.** A hostile class that a service raises sharply on so few links is now an attack.

**Test.** `a_hostile_class_needs_only_the_margin_beyond_the_liars` in `lab/rig/tests/rig/links.rs`. Two tests in `crates/judge/tests/links.rs` had pinned the old count for SYNs. One now has the new count, and the other pins the old one for short UDP.

# A refused diversion ended a blackhole long after it had run out

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** A reload that let the output divert again withdrew a standing blackhole.

**Cause** Whether a blackhole [had given way](replaced-blackhole-came-back.md) was asked of the rules of the moment.

**Fix** It is decided when the controller first reads of the replacement, and again only while that stands.

**Cost** None known.

**Test** `a_diversion_that_was_refused_and_has_run_out_ends_no_blackhole_under_later_rules`.

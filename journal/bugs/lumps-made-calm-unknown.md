# A harmless crowd made a region with lumpy routers read unknown

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** Five of twelve routers exported every 2 s, and all traffic doubled. 4% of the reads were unknown.

**Cause.** [A slow router whose last samples were over a limit](late-witnesses-left-the-quorum.md) counts against the quorum. The decoder places whatever a lump holds beyond the usual as one burst at its end, so any rise left the link over its limit until the next lump.

**Fix.** The lump must also be over that limit as a whole. A lump is what arrives within 0.7 s. A link that is a witness counts as before.

**What did not work.** Averaging over the learner's lessons needs no new state, but was dropped on paper: a weak flood would have shown up to 6 s later.

**Cost.** A weak flood that begins late in a lump shows with the next one. Its share of the first is just what a crowd would send.

**Test.** `a_lumpy_router_is_back_in_the_quorum_for_a_flood_but_not_for_a_crowd` in `crates/collector/tests/reporting.rs`.

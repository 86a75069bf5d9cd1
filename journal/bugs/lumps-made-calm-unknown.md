# A harmless crowd made a region with lumpy routers read unknown

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** Five of twelve routers exported every 2 s, and all traffic doubled. 4% of the reads were unknown.

**Cause.** [A slow router whose last samples were over a limit](late-witnesses-left-the-quorum.md) counts against the quorum. The decoder places whatever a lump holds beyond the usual as one burst at its end, so any rise left the link over its limit until the next lump.

**Fix.** None stands. Commit `a035add` asked that the lump, which is what arrives within 0.7 s, be over that limit as a whole too. It was undone.

**What did not work.** That fix. An independent test, run by a model, sent pulses of five times the traffic, for 0.8 s in every 2, through the lumpy routers. The region read clear in every read, and in none before the fix. A steady 3.3 times read clear in 33% of reads, and 12% before. Each ran once. A false clear is worse than a second of unknown.

Averaging over the learner's lessons needs no new state, but was dropped on paper: a weak flood would have shown up to 6 s later.

**Cost.** The bug is open.

**Test.** `known_bug_a_lumpy_router_is_back_in_the_quorum_for_a_flood_but_not_for_a_crowd` in `crates/collector/tests/reporting.rs`.

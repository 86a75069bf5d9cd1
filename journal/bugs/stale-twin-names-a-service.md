# A collector that returned named a service that had grown while it was down

**Found by** an independent test of the core, run by a model.

**How it showed.** A game server's traffic grew elevenfold in 100 s, with no alarm, while one of two collectors was down. That one named it on its return, and held the attack open against its twin.

**Cause.** Saved normals count as current for two hours, and a key under attack learns nothing. By itself, the collector cannot tell this from a flood that began while it was down. A long stall, or a loss of all its exports, does the same.

**Fix.** A note says whether a twin has heard most of the sender's routers for the last 25 s. A tracker that has had no delivery for over 30 s goes by that for its first 17 s, or 91 s with caches. A key that rises above its old normal is made cold, and all normals learn as fast as young ones. The twin names any flood, and the note then tells of it. With no twin, nothing changes, and if the twin goes in that time those keys get their old normals back.

**What did not work.** Three ways were dropped on paper. Calling old normals cold would learn the floods that began while both collectors were down. Marking only the claims as cold lets the attack begin, and the collector would never learn. Making the whole tracker cold on the note's word would blind a cell whose second collector is taken down next.

The first fix caused three regressions, which an independent test of detection, run by a model, found. A key stayed cold though the twin had died just before its flood. And twins waited for each other after their routers' headers had been unreadable: that counted as an absence at the collector, and as watching at the judge. An unconfirmed flood was left to the twin too, and learned. In a split cell it still is, since a sender cannot tell there what the judges will confirm.

**Cost.** A byte in each note. After such an absence a new victim waits for the first note, for 0.6 s at most. If the twin dies in those 17 s, a small flood is named up to 3 s late, and a grown service is named as before. A key that is made cold is still named if it is above what a cold start allows. A judge knows of no twin in its first 25 s, nor in those after a revision, and an absence of only some routers is not covered.

**Test.** `lab/replay/tests/traps/twins.rs`, and `a_note_tells_of_a_twin_only_while_that_has_long_heard_the_routers` in the collector's tests.

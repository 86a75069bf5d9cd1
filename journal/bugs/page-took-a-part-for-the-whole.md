# The page took a hub's incomplete answer, and an old search, for the whole truth

**Found by** an independent test, run by a model. A flood in a zone with no quorum read "not seen", and a cut-off zone's routers read silent. A search that was left open lacked the attacks of an outage, and kept warnings and gaps that had passed. A search for an hour said "None in the last 30 days".

**Cause.** Only the search read a hub's `missed`, and it was made once.

**Fix.** The lists of attacks, routers and unconfirmed floods name a missed zone, and show nothing of it as known. The other followed hub is asked for a fuller answer. A search's first page is made again every 5 s, or more seldom if it is slow, is sorted by time, and counts its rows. Older pages stand still and say so.

**Test.** `crates/page/tests/lacks.test.js`.

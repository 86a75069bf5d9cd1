# A server without a quorum told collectors of maintenance and attacks that were over

**Found by** an independent test of the core, run by a model.

**How it showed** Collectors dropped the samples of routers that were back in service, so a flood through them read clear. A collector that started cold was told of an ended attack, and named that host's usual traffic for good.

**Cause** A judge's notes carry what its own server's ledger holds, and a sender obeyed whichever came last.

**Fix** A note says whether its server has a quorum. A sender takes victims and maintenance from one that has none only after four questions with no better answer, counted from its first note.

**What did not work** Ignoring such notes altogether was rejected on paper: in an outage they are how judges learn that a kept flood is over.

**Cost** When every server loses its quorum, notes go unheeded for a second. Under heavy loss a stale note can still get in, until the next good one.

**Test** `a_judge_without_a_quorum_is_believed_only_while_no_other_answers`.

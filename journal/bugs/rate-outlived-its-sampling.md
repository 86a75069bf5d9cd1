# A rate outlived the sampling that it was given for

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** An exporter that stopped sampling, or restarted without it, had every packet multiplied by its old rate for good.

**Cause.** A rate was only ever replaced. One of 0 was ignored.

**Fix.** A restart begins a new session with no rates. A rate of 0 takes the old one back. A rate that has been repeated ends once three of its
announcements are overdue, both in time and in rounds of templates with nothing lost.

**What did not work.** Time alone fails an exporter that announces after so many datagrams, when it is quiet. Rounds alone fail it in a flood, and
under loss: the rate would go just when it matters.

**Cost.** After a restart a router abstains until it has said its rate. One that silently stops sampling is still multiplied for those three periods.

**Test.** `crates/flow/tests/all/sessions.rs`: `a_rate_ends_when_it_is_taken_back_or_no_longer_repeated`, and the one before it.

# Replacing live members lost the history

**Found by** an independent test of the runbooks, run by a model, with a million verdicts on links of 100 Mbit/s.

**How it showed.** Three healthy members were replaced in turn. Each `apply` exited 0, each old server stopped by itself and was erased, and then no server had the first verdicts.

**Cause.** A leaver without a fresh heartbeat counted as dead, and a dead one was removed with no test of history. A leaver cannot run the revision that drops it, so it first sends its replacement a
heartbeat when that is a voter. The new voter proposed the removal before one had come. The test for live leavers was too weak as well: it compared how many slots each lacked, not which.
And a fenced member was dropped untested, though one with a full disk is alive.

**Fix.** Every removal needs a majority of those who stay to hold all that the leaver does. An unheard leaver is taken to hold everything. A heartbeat carries a fingerprint of its sender's gaps, those that are filled but not yet synced included,
so a slot that is lost everywhere keeps nobody. The only way round is the minute of silence that fences a member.

**What did not work.** Nothing else was tried. Listing the gaps in each heartbeat was dropped on paper, since 256 of them do not fit a datagram.

**Cost.** A dead member stays for a minute if most of the others are still copying history. Its replacement joins meanwhile. The heartbeat changed, so the protocol did.

**Test.** `a_member_that_is_not_heard_yet_leaves_only_once_its_history_is_handed_over` and the two after it, in `lab/modelcheck/tests/history.rs`.

# A fenced member was ready before its vote counted

**Found by** an independent test of the ledger, run by a model.

**How it showed.** A member came back after 66 s, on a disk with slow syncs, and answered `/readyz` with 200. Another was killed at once, as a rolling restart does. The two that were up read unknown until it returned.

**Cause.** A first read waited for the recovery only on a voter, or on a disk that had never joined. A fenced member is neither, so it was ready as a learner is.

**Fix.** A server that is a member, or is wanted as one, ends its first read only once it votes.

**What did not work.** Nothing else was tried.

**Cost.** Such a member is ready a recovery and a commit later. One that cannot be readmitted, because a voter does not hear it, stays unready. A member that is fenced while it runs still answers readers.

**Test.** `a_fenced_member_that_starts_is_ready_only_once_its_vote_counts` in `lab/modelcheck/tests/history.rs`.

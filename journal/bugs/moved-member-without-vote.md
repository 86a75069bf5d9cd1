# `apply` exited 0 though a moved member did not vote

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** A member at a new address could be reached, but reached nobody. `apply` succeeded, and the cluster could bear no failure.

**Cause.** `apply` waited for the ledger's members to be those of the file. A move does not change them.

**Fix.** A moved member must be ready before the revision is recorded. A check after that would be skipped by a second `apply`, which no longer sees a move.

**Cost.** One more errand in version 3 of the peer protocol. `apply` waits up to 15 s more for it.

**Test.** `a_move_is_refused_until_the_member_votes_from_its_new_address` in `tests/runbooks/slips.rs`.

# A returning server's old judges spoke under the new revision

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A server that had missed a revision made every server read clear for 3 s, with 12 of 16 routers silent.

**Cause** The judges of the last revision work on for 2 s, and their calm went out with the new revision's number.

**Fix** They work on only after a revision that was taken in time. A server that finds itself behind also forgets the calm that it holds.

**What did not work** The filter on calm by revision, from an hour before, did not cover this.

**Cost** A late server hears nothing from senders that are as late, until they fetch the revision.

**Test** `what_its_own_judge_found_calm_before_it_knew_of_a_revision_is_forgotten` has the second half. Only the find's script shows the first.

# A spoilt certificate file made a server skip a revision for good

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** A renewal left a file in DER. A token was then revoked, and that server went on honouring it, ready.

**Cause** Taking a revision read the certificates again. The failure was logged, and the revision counted as taken.

**Fix** Only a start and a reload read them. A revision that cannot be taken is tried again after each reload, and meanwhile the server is not ready.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_spoilt_renewal_holds_up_no_revision_and_check_knows_the_authority_in_force`.

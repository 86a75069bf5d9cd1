# A revoked token finished the requests that it had begun

**Found by** an independent test of access and limits, run by a model.

**How it showed** An administrator sent the heads of an order and of an `apply`, was revoked, and sent the bodies 40 s later. The blackhole stood, and the revision made the token valid again.

**Cause** The token was checked once, at the head, and nothing bounded the wait for a body.

**Fix** The guard hands each handler a `Permit`, which asks the revision in force again. Orders, maintenance, reports and `apply` ask just before they take effect, after the body and the quorum. A body that stands still for 30 s is cut off.

**What did not work** The first idea was to race the whole handler against the revocation, as streams do. That can answer 401 for an order that the node has already taken, so it was not written.

**Cost** One more hash for each such request.

**Test** `a_request_that_began_before_its_token_was_revoked_takes_no_effect`.

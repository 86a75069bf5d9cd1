# A stall of under a second let an abandoned change through

**Found by** the random checker in `tests/runbooks/changes.rs`, once, on an overloaded machine.

**How it showed** A row that was removed and added again at another server was gone after the stalled one resumed.

**Cause** By reading: the stop reached the server only after it had read the request. It then skipped both versions, and doubted a skip only after a second, though it doubts an unread request after half of that.

**Fix** Both use half a second.

**What did not work** Doubting every skip was weighed. Concurrent provisioners would then refuse each other.

**Cost** A busy server answers 503 somewhat more often.

**Test** The test in `trail.rs`.

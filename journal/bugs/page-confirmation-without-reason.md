# The page did not say why a confirmed route waited

**Found by** a review of an earlier fix, by a model.

**How it showed** With a full budget, the notice of a confirmation gave no reason, and went away.

**Cause** It looked only for proposals.

**Fix** It stays, with the reason, while anything of that attack is queued or being sent.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** The page's "the dialog says that a proposal blackholes, and the notice why it then waits".

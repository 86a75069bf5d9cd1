# The tokens that `init` wrote ignored their tables

**Found by** an independent test of access and limits, run by a model.

**How it showed** `admin` was lowered to `read` as the manual says. `token list` and `apply` agreed, and the token still gave orders.

**Cause** The server gave the two first tokens fixed roles. `token list` read the table. So there were two accounts of one thing.

**Fix** `ClusterFile::all_tokens` is the one account. A first token is one more digest of its entry, with that entry's role and header.

**What did not work** Nothing else was tried.

**Cost** A table that raised `reader` now raises the token in the servers' files too, as it says.

**Test** `a_token_that_init_wrote_has_the_role_of_its_table`.

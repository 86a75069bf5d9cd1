# `init` wrote a revision that `apply` refuses

**Found by** a review of the manual's limits, run by a model.

**How it showed.** A prefix list that made `cluster.toml` larger than 64 MiB was accepted, and from then on nothing could be applied, not even a revocation.

**Cause.** A file may have 128 MiB, and `apply` takes 64. Only the server knew the second limit.

**Fix.** Both use one constant. `init`, `token` and `rotate` refuse such a revision before they write anything.

**What did not work.** Raising the limit of `apply` was the first plan. But the API states 413 above 64 MiB, and a revision must fit one frame between servers.

**Cost.** A deployment over that size must shorten its list before its next change.

**Test.** `a_revision_is_written_unless_apply_would_refuse_it`.

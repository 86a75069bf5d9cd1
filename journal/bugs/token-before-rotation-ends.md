# `token add` between `rotate finish` and `apply` locked the administrator out

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** `admin.toml` no longer trusted any server, so the revision that would have mended that could not be applied.

**Cause.** Clients' files were written from the folder's newest revision, while the servers still showed certificates of the retired authority. `init --update` did the same, also after a change of the company's authority.

**Fix.** Clients' files also trust the authorities of [the revision in force](corrected-roster.md). `rotate start` forgets the retired authority, so it waits until the last rotation's end is applied.

**Cost.** The old authority stays in those files until the first update after `apply`.

**Test.** `a_token_that_is_added_before_a_rotations_end_is_applied_locks_nobody_out` in `tests/runbooks/slips.rs`.

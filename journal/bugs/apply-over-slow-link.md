# `apply` failed over a slow link

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** With 190 KB of prefixes at 10 KB a second, every `apply` failed, whether that link led to the first server or on to a new one.

**Cause.** The command gave its check 10 s in all, and the server gave its peers 15 s, however the file was moving.

**Fix.** The command waits for as long as the server answers `/healthz`. The server starts no new attempt after 15 s, but lets one that is under way finish. Errands already [end only on silence](slow-link-never-rejoins.md).

**Cost.** A frozen server costs the check 11 s, where it was 10. `apply` has no overall time limit.

**Test.** The two tests named `apply_waits_for_a_slow_link_...` in `tests/runbooks/slips.rs`.

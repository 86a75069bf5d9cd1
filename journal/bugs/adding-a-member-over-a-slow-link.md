# Adding a member over 2 Mbit/s was reported to fail

**Found by** an independent test of the operator's tools, run by a model. It was seen once, and its script was lost.

**How it showed** It has not shown again. Two members were added to three, one of them behind a token bucket of 2 Mbit/s each way, with a checkpoint of 2.5 MB and 3 MB of history.

| `cluster.toml` | the link's queue | the member was ready after | `apply` |
|---|---|---|---|
| 2.8 MB | 50 ms | 110 s | exited 0 after 138 s |
| 2.8 MB | 400 ms | 64 to 95 s | exited 0 after 164 s. In two more runs the script stopped it at 170 s, and a second `apply` exited 0 at once |
| 8.6 MB | 400 ms | 142 s | exited 0 after 282 s |

**Cause** of the time: each voter sends its checkpoint at once, so they share the link. Each member answers `apply` with 503 after 15 s, and the command then sends the file to the next, the slow one included. Had the last one answered before the member voted, it would have exited 2 with "the revision is recorded", which may be what was seen. The runbook named only a leaving member as the reason for that.

**Fix** None at first. [Later](../one-configuration.md#the-last-open-parts), a member came to download from one peer at a time, and `apply` to wait for that.

**What did not work** On paper, waiting for as long as the new member answers: one with a full disk answers for ever, and nothing shows a checkpoint's progress.

**Cost** None.

**Test** None at this size. `apply_waits_for_a_slow_link_...` in `tests/runbooks/slips.rs` covers the file, and `crates/server/src/peers/wire.rs` the checkpoint.

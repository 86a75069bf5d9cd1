# A request that was given up ran when its server resumed

**Found by** an independent test, run by a model.

**How it showed** A `PUT` of `cluster.toml` removed prefixes that were acknowledged after its retry. A request for maintenance opened four hours again after their end, and a flood read clear.

**Cause** Only edits of rows looked for a closed connection, and that proves nothing behind a proxy.

**Fix** No request changes a row or a window that has changed since the request reached the kernel. A hub refuses a change that it has left unread for half a second. See [the decision](../changes-that-knew.md).

**What did not work** The first fix doubted skipped versions only after a stall of a whole second. The random checker, `tests/runbooks/changes.rs`, lost a row with two of five seeds.

**Cost** Each change of the configuration makes one more confirmed read. Of two concurrent changes of one row, the later can get 503.

**Test** `no_request_that_has_waited_at_a_stalled_server_undoes_what_was_done_meanwhile`, which keeps its connections open, and the test in `trail.rs`.

# A stream that could not go on stayed open

**Found by** an independent test of the readers, run by a model.

**How it showed** Resumed on a server with a full disk, it sent statuses of a quiet region for ever, and no verdict.

**Cause** An empty page from the store meant "wait".

**Fix** After a second of that the stream ends.

**What did not work** The first version used the step that means another ledger. The simulator counted that as a lost history, so it is a step of its own.

**Cost** A reader of a server whose disk is over a second behind changes server.

**Test** `a_stream_ends_when_its_server_cannot_find_what_comes_next`.

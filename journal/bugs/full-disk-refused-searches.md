# A full disk refused searches, while `disk_full` was 0

**Found by** an independent tester.

**How it showed.** A ready member with a full disk answered 503 to `/v1/attacks`, and no metric said why.

**Cause.** The journal is allocated in advance and the history had room in its last page, so votes went on. But a search first brings
the index up to date, which needed a new page. Only the journal's writer set `disk_full`.

**Fix.** The index keeps rows that it cannot write in memory, up to 65,536 for each table, and writes them before it next saves its
mark. Every writer of the ledger's folder now counts towards `disk_full`, so one of a hub's zones can no longer clear it for another.

**Test.** `slots_that_a_full_disk_cannot_index_are_read_meanwhile_and_indexed_later`.

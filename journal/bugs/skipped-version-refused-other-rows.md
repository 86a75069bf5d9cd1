# A busy server refused changes of rows that nobody had touched

**Found by** a test of six provisioners at once, on an overloaded machine.

**How it showed** Two requests got 503, "may have changed since this request came", though each had rows of its own.

**Cause** A server that skipped a version did not know which rows that had changed, so it doubted all of them for a request that had waited half a second.

**Fix** It works the rows out for each skipped version that it holds, and that the log has named. If it lacks one, it doubts only the rows that the API has touched in this revision.

**What did not work** The first half alone failed again, since a version need not reach a busy server. One that also skips across an `apply` still doubts all rows.

**Cost** One more comparison of two lists for each skipped version, off the path of a change.

**Test** `changes_at_every_server_at_once_lose_nothing_and_are_read_at_once_anywhere`, which shows it only on overloaded cores.

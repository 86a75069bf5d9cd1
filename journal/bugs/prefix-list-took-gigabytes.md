# Readers of the prefix list took gigabytes

**Found by** an independent test, run by a model. Forty readers of 500,000 prefixes took a server from under 100 MB to over 3 GB, and about 30 of their answers broke off.

**Cause.** Each request built its whole answer on a thread of its own, before anything counted it.

**Fix.** The list is immutable and shared, so servers and hubs write it 1,000 rows at a time, as the reader takes them. The list of open attacks had a smaller case of this: it held its rows while it waited for a second turn to encode them. Servers and hubs now do both in one turn.

**Test.** `a_long_list_comes_in_short_pieces_that_make_up_one_page`.

**Cost.** The answer is chunked, and has no `Content-Length`.

# Readers of a long list cut each other off, and closed streams

**Found by** an independent test, run by a model. With 5,000 attacks open, 2 to 4 of 40 readers got the list in 35 s, and all lost their streams. A dozen readers were enough to close streams whose requests had a cookie.

**Cause.** The API had memory for eight long answers, and a newcomer always got in. It closed whoever had moved least lately, even a stream, or a transfer that had moved a millisecond ago. That reader asked again and closed the next.

**Fix.** Among clients with a token, only a transfer whose socket has been full for 3 s is closed for memory, and never a stream. If that frees too little, the newcomer gets 503 with `Retry-After`. Short answers, the answers to changes and a hub's copy always go out, and controllers have as much room again. Strangers keep the old rule.

**Test.** `forty_readers_of_a_long_list_all_get_it_and_close_no_stream`, and in virtual time `a_newcomer_waits_for_transfers_that_move_and_takes_the_place_of_one_that_has_stalled`.

**Cost.** The limit is 256 MiB in place of 24, which is the brief's forty operators with 10,000 open attacks each. The old figure was no real bound, since an answer counted for 3 MiB at most. A refused answer has been built for nothing.

A queue was the other option. An answer's length is known only once it is built, so those who wait would either hold that memory or hold up the short answers behind them.

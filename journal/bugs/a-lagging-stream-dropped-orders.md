# A lagging stream passed on verdicts and dropped orders

**Found by** an independent tester, on real processes. It came with the change that lets a stream ride out a burst of verdicts.

**How it showed.** The controller stalled for 0.8 s. Meanwhile `release --all` was recorded, and then a new flood. On waking, the controller diverted that victim for 10 ms, in 5 of 6 rounds.

**Cause.** A stream that lags by over 500 ms vouches for nothing, so its statuses were dropped. Its orders went with them, but its verdicts did not.

**Fix.** A late update's orders are handed on before its verdicts, and do not renew the time for which the orders count as known. Holding its verdicts back instead would have brought back the snapshots that a campaign's burst used to cause.

**Test.** `a_lagging_stream_gives_an_order_before_the_verdicts_that_followed_it_but_vouches_for_nothing`.

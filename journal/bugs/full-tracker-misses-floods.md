# A tracker with no room left missed floods

**Found by.** A model, while it restored the size of the tests of a full tracker.

**How it showed.** With room for 16,640 keys and 32,768 busy hosts, 6 of 14 tests failed. A flood of twelve times its host's service had no name, and the tracker was still blind 29 s after its start.

**Cause.** There were five.

1. Young counters read too low. So standing hosts seemed new, took the room that is kept for victims, and stayed cold for 25 s.
2. A victim that had to wait marked its /16 as overrun. Its own flood then counted as its past.
3. A log that was thinned was still expected to hold all of the usual samples.
4. A key's first samples were thinned too, and its loan ended before it had shown a thin flood.
5. A victim that shared its counter with a service got the largest prior that a quiet host can have.

**Fix.** The counters are divided by the time that they stand for. Only a key that is surely new gets the second third of a quota, and its refusal marks nothing. What is expected is thinned with the log. A key on loan keeps its first 32 samples, and a prior is bounded by its block.

**Cost.** A key on loan costs a counter update for each sample, and up to 32 samples beyond the room. With four times as many keys as room, the last 2% of a campaign took over 16 s to name.

**Test.** `overrun_routers_name_floods_of_under_twice_their_services`, `also_if_the_logs_are_thinned` and `also_with_room_for_16_640_keys`, in the tracker.

**What failed.** With its first samples spared, a service that got a second loan was named: its counter had stood still during the first. It is now counted throughout.

**At full size.** We ran all 14 tests once with room for 16,640 keys and twice as many keys, and 13 passed. In the other, one of four large floods among 133,000 new hosts took over 1 s. That run took five minutes on eight busy cores, so only one test keeps that size.

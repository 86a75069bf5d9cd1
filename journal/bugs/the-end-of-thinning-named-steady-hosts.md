# Steady hosts were named when an overload's thinning ended

**Found by** [an earlier overload](../an-overload-that-fed-itself.md). A review showed that it was worse than listed: 59 false attacks among 200 hosts, of which 57 were still open after 150 s.

**How it showed** 200 steady hosts behind 400 routers were thinned to one sample in 30 for 40 s, early in a first start. Some were named when that ended, and some 15 s later.

**Cause** Three figures were taken at the wrong time.

1. A key's pool is in samples a second. It was learned by its routers' present weights, although the samples were 10 s old.
2. A router with no sample in the window had its baseline turned into samples by its mean weight. That falls by a sixteenth with each datagram, so for seconds after the thinning it expected up to 30 times too few. Heavy samples leave much of a baseline in such routers' rows.
3. The routers' learned weights move every second, and a key learns every 3 to 16 s. Once fine samples are learned, those weights fall fourfold in 5 s. A pool that had yet to learn then read as a quarter of the truth. This is the "third of the truth" that the earlier entry put down to the prior.

**Fix** Each router keeps its weights of the last ten seconds, and is learned by the oldest. A router with no sample goes by how much finer the other routers' samples are. `Key::refinement` counts from the key's own last round.

**Wrong guesses** After the first fix the scene was calm up to 50 s, and I took the bug for cured. A random test at 80,000 packets a second then showed the second cause. The third showed only when the scene was played to its end.

**Not chosen** Starting the routers cold again after such a thinning costs 17 s of unknown, and learns a modest flood that begins meanwhile.

**Cost** 48 bytes for each router.

**Tests** `the_finer_samples_after_an_overload_in_a_first_start_are_no_flood` and `steady_traffic_gets_no_name_in_a_fault_or_after_it`.

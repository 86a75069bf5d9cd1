# Twins of flow caches left time unwatched

**Found by** an independent tester.

**How it showed.** With no fault, a split cell of NetFlow routers listed stretches of up to 80 s as unwatched in 0.8.0. Once watched time came from the tracker's coverage, some had no end.

**Cause.** An owner changed twins at a point in time, and kept one share for the time before it. At a second change before the watermark had passed the first, it set that share to zero. A cache's watermark lags by its timeout, and its sweeps can reach an owner through either twin first. So the twins changed many times in each timeout, and all that time counted as unheard.

**Fix.** A change that loses no delivery keeps the lower of the two shares. One that does lose some has its own date, before which nothing counts.

**Test.** `twins_that_take_turns_leave_no_time_of_flow_caches_unwatched`, which listed 65 s without the fix.

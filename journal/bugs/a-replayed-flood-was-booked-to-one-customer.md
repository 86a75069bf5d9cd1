# A replayed flood was booked to one customer for the other's time

**Found by** an independent tester. Collectors were cut off, a flood began, and its prefix changed hands 9 s later. After the replay, the next customer had an attack from before the change. For another victim, the former customer had one that went on 8 s beyond it.

**Cause.** A replayed run carries the last version that it was judged under, and that version chose the customer. Also, only open attacks were cut at a change.

**Fix.** A replayed run's customer is that of its onset, as with flow caches. A flood that is recorded after its end becomes two attacks, cut 2 s after the change.

**Still open.** If the flood outlasts the outage, the next customer has two attacks that touch: the replayed time, and the live one. If the prefix changed hands twice during one such flood, it is cut only at the last change.

**Test.** `a_replayed_flood_is_booked_to_each_customer_for_its_own_time`.

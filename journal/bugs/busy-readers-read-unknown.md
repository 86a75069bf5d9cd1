# One or another of 1,000 busy readers reads unknown

**Found by** the drill `busy-readers.toml`, whose availability was 99.25% for no known cause.

**How it showed** A moment counts as lost if any one reader has no status. I had the audit print what began and ended each gap, and played it with 125 readers, on four cores that ran the whole drill. Availability was 99.70%, in one run.

| a gap that began with | gaps | of over 1 ms | their part of all gaps' time |
|---|---|---|---|
| a verdict, whose status followed | 196,000 of 314,000 verdicts read | 3,675 | 97% |
| a lease that ran out | none | | |

With 10 readers it was 99.96%. In that run 27 leases ran out, for up to 57 ms, while the overloaded machine made alarms up to 0.9 s late. I did not repeat it with 1,000.

**Cause** A server writes a verdict and its status together, but a reader may get them apart. In 1,028 cases the status came first on the reader's other stream, so the first had stood still in the middle of a write. One of the drill's threads reads 250 streams, and turns to the others meanwhile. I did not tell that from the thread losing its core.

**Fix** [One event for both](../updates-and-orders.md), for the readers that ask for it. On the default stream there is none: in between, the reader knows that its status is out of date, and has no lease on the new verdict. Unknown is true.

**What did not work** On paper, two ways. To show the old lease under the new verdict would vouch for what no server has vouched for. To hold the verdict until its status has come would make an alarm wait for a lost segment, to save a millisecond of unknown.

**Cost** None.

**Test** `the_library_has_each_verdicts_status_with_it_and_the_orders_before_it`.

# Five faults of exports that are still open

**Found by** an independent test of the latest fixes, run by a model. Each showed on real processes, and not in its control. No fix has been tried. The first two have tests that are expected to fail: `known_bug_an_ipfix_clock_that_is_slewed_back_is_no_queue` and `known_bug_running_totals_count_once_whatever_the_latest_ttl`.

| how it showed | cause, by reading | brought in by |
|---|---|---|
| IPFIX exporters were 3 s fast, and were slewed back over 36 s as chrony does. They stayed late, and the region read unknown. | `timing/lag.rs` takes a wall clock that loses over 1.1 s for a queue, and that lag fades by 1 part in 10,000. | The fix for delayed IPFIX. It stays, since the old bug was a false clear. |
| With running totals and a TTL that changed between a flow's records, the peak was 1.3 million packets a second and not 0.75, and the end came 17 to 21 s late and not 4. | `netflow/fields.rs` takes the TTL, next hops and MAC addresses for keys, so one flow is followed once for each value. | The fix for flows that differ only in a key that is not read. It stays, since the old bug was a false attack. |
| Everything restarted between two records of long flows, the servers 20 s after the collector. The attack ended in mid-flood. | The tracker takes an attack that it first hears of after 9.6 s for one that it has seen, and so waits for no cache. | A gap in the fix for a collector's restart. |
| `apply` moved caches to another collector, and their attack ended in mid-flood. | Not traced. The new collector has had no record of the long flows yet. | Older. |
| A collector was paused for 3 s, and a cached flood's peak was nine times its rate. | `play_flows` dates all that is overdue to the present. | A gap in the fix for a paused collector. |

# An IPFIX clock that was slewed back passed for a queue

**Found by** an independent test of the latest fixes, run by a model. The other half was left open by the author of [the fix for delayed IPFIX](delayed-ipfix-read-clear.md).

**How it showed.** Exporters were 3 s fast, and were slewed back over 36 s, as chrony does. They stayed late for hours, and their region read unknown. And IPFIX that stayed 1.05 s late supported clear again after half a minute.

**Cause.** The time of the export was held only against the collector's monotonic clock. By that, a clock that loses time is a queue that fills. Up to 1.1 s were forgiven, for leap seconds, and no more.

**Fix.** It is held against the collector's wall clock too. An exporter that now agrees with that to 250 ms is not late, unless it lost over 1.1 s faster than a slew can. Nor is one that lost up to 1.1 s in a single second which held that many more datagrams than both its neighbours: a queue only spaces them out. Any other lag of over 250 ms stands, as an uptime's does.

**What did not work.** The wall clock alone was not enough. An independent test, run by a model, gave a leap second to clocks that were wrong, and they stayed late. The test of leap seconds had been changed to step the collector too, and has both cases now. The rest is on paper. Forgiving whatever builds up as slowly as a slew would hide a queue that fills slowly, even behind a right clock. Taking every clock that is behind ours for a queue would leave routers with wrong clocks unknown for ever.

**Cost.** The router is late while its clock is being slewed, from when it has lost 1 s. Two cases send the same bytes at the same times as another, so no rule can get both right:

| what happens | what it is taken for |
|---|---|
| A clock is slewed back by a second or more, and is still wrong. Or an uptime is, which has no right value | A queue, for three hours for each second. [A rule for it was undone](slewed-uptime-was-a-queue.md) |
| A clock is ahead, and a queue slowly fills to just that length | A clock that was corrected |

**Test.** In `crates/flow/tests/all/missing.rs`: `an_ipfix_clock_that_is_slewed_back_is_no_queue`, `ipfix_that_stays_a_second_late_supports_no_clear` and `a_queue_is_not_hidden_by_a_clock_that_is_ahead`.

# Two classes of one flow made a spike

**Found by** an independent test of the exports, run by a model.

**How it showed.** Tunnels with a steady 200,000 packets a second, each in two DSCP classes, raised false attacks over a ceiling of 400,000. 0.4.0 raised none.

**Cause.** [Long flows are remembered](running-totals.md) by addresses, ports, input and start. A cache's key has more, such as the ToS. The second class took the first for its record before, 0 ms earlier, and all its packets were laid in an instant.

**Fix.** Records with one key that come within half a second are one sweep of the cache. Each is spread from where the first one's span begins, and none teaches a timeout. This holds whichever field tells them apart.

**What did not work.** The same half second for records with no start. Some exporters send those far more often, and two tests then read steady traffic as uneven. Such records are a sweep only within a millisecond.

**Cost.** 16 more bytes for each remembered flow. Running totals of two such flows are still taken for one flow's.

**Test.** `flows_that_differ_only_in_an_unread_field_are_each_spread_over_their_time` in `crates/flow/tests/all/long_flows.rs`.

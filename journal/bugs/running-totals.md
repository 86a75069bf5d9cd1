# Running totals were counted again in each record

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** With totals, a timeout of 5 s and no word of that timeout, a flood read several times its size and stayed open long after its end.
A firewall's teardown counted its updates again.

**Cause.** A total was cut to the last active timeout, and 60 s was assumed.

**Fix.** `long_flows.rs` remembers up to 4,096 of a process's largest flows, and counts what each has gained. The others are cut to the timeout, which
is learned from those. Totals that often fail to grow are taken to begin again in each record. A teardown that holds at least what was counted is a
sum, and otherwise one more delta.

**What did not work.** A learned timeout for deltas too was dropped on paper: two records that differ only in a field that we do not read would teach
a tiny one, and squeeze every long flow into a spike.

**Cost.** A cached record takes [about twice as long](../netflow-decoder.md). Up to about 300 KB for each process that needs it (calculated), and 64 flows for the others.

**Test.** `crates/flow/tests/all/long_flows.rs`: `running_totals_count_once_with_no_word_of_the_timeout`,
`a_firewalls_teardown_does_not_count_its_updates_again`.

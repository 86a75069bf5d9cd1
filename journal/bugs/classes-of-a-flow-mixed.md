# Two classes of one flow were still taken for one

**Found by** an independent test of the exports, run by a model.

**How it showed.** Two cached flows that differed only in the ToS made a spike if their records had no times, or came over 0.5 s apart. Their running totals were subtracted from each other.

**Cause.** [The first fix](two-classes-of-one-flow.md) told them apart by when they came, and not by what they are.

**Fix.** A flow's key now takes in every standard element that a cache may key on: ToS, TTL, ICMP type, Ethernet addresses, VLANs, labels, next hops, VRFs, the way out and the sampler. A firewall's events keep the plain key, since an update and a teardown may have different templates.

**What did not work.** Hashing every unread field was dropped on paper. Vendors put counters and times there, so no record would find the one before, and totals would count again.

**Cost.** A hash for each such field of each record. A field that changed in mid-flow made totals count again, so [the rule was changed once more](totals-with-a-changing-field.md).

**Test.** `flows_that_differ_in_any_likely_key_are_told_apart_however_they_come` in `crates/flow/tests/all/long_flows.rs`.

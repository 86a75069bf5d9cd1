# A short lack of the rate made routers cold half a minute later

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A rate of 0 stood for 2 s. When a quiet interface had its next record, 33 s on, the routers lost their baselines, and a flood of 1.3 million packets a second that began then was learned. The fix for a late rate had brought it in.

**Cause.** A lack was measured up to the next record of its own interface.

**Fix.** When one of a sampler's lacks ends, all of them do, and each is measured up to then.

**What did not work.** Measuring up to the last record that lacked the rate was rejected on paper: one cached record can stand for a minute.

**Cost.** A pass over a router's open lacks for each datagram, while it has any. The first fix left out templates, and the same tester showed the bug with one. A template that comes in time now ends its lack at once.

**Test.** `a_quiet_interfaces_lack_ends_when_its_samplers_rate_comes`, in `crates/flow/src/netflow/lacks.rs`, and `a_template_that_comes_soon_costs_nothing_however_late_its_next_record`.

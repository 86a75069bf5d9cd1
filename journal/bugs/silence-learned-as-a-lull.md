# A router's silence was learned as no traffic

**Found by** an independent test of the core, run by a model.

**How it showed** Four of six routers began to export 50 s after the others, and their standing services were named 16 s later. So was a busy host after one outage of 20 s just after a first start, or after exports that came and went. Those attacks never ended, because a victim learns nothing.

**Cause** A fold learns a span that lies 9.6 s back, but asked whether the router was heard now. So it learned silence after each return, and dropped the real samples in the next silence. A router could also be warm before an old key had folded any of its samples.

**Fix** A router keeps its silences of the last five minutes. A fold divides each router's packets by the time in which it was heard, and weighs them by that time. A key folds twice as often while it has samples of a router that is not warm.

**What did not work** Nothing else was built. Leaving out the whole of each silence was rejected on paper: a router with a sample every 20 s would seem 400 times as busy. So the first half second of a silence counts as a lull.

**Cost** A router that seldom has a sample can seem to have two a second. Exports that are up for one second at a time teach two thirds of the true rate.

**Test** The first three tests of `lab/replay/tests/traps/learning.rs`.

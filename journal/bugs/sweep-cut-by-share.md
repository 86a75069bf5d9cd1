# A router's share cut the end off its cache's sweep

**Found by** an independent test of detection, run by a model, within the hour of the change that caused it.

**How it showed** Sixteen routers swept their NetFlow 5 caches together, well within their shares. A flood at the end of the sweeps read clear.

**Cause** When shares came to be counted in samples, a burst shrank to eight datagrams of cached flows.

**Fix** A burst is at least 48,000 samples.

**What did not work** Ten seconds of the share was too much where the share is large: a router that sends ten times its share kept a third of it for a second.

**Cost** Each liar can take some 40 ms at once. A sweep of over 3,000 flows was still cut, until [a later fix](long-sweep-cut.md).

**Test** `a_caches_sweep_is_taken_whole_by_a_collector_that_is_behind`.

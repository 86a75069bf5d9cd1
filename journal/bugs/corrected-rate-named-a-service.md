# A corrected rate, or a template that came in a flood, made a flood of a standing service

**Found by** an independent test of the exports, run by a model.

**How it showed.** A sampler's rate was announced as 0 and then corrected. Or a missing template came while another flood diluted the unread records. The service in those records was named.

**Cause.** The tracker was told to learn anew only if an eighth of the router's records were missing, and its count of templates and rates rose. A corrected rate leaves that count the same. And a service can lie wholly in a small share.

**Fix.** `lacks.rs` remembers which templates and samplers have records that go uncounted. The tracker is told when the first of those records counts, if they were missing for 30 s or since the start. The count is gone, and with it a needless cold start when an unrelated template came.

**What did not work.** Counting only rates above 0 misses a rate that is given in each record, or in NetFlow 5's header.

**Cost.** A hash lookup for each record while anything is missing.

**Test.** The last tests of `crates/flow/tests/all/missing.rs` that call `growths`.

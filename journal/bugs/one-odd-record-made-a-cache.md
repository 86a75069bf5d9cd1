# One record of 1 ms silenced a router for two minutes

**Found by.** The black-box check, written by a model. Its exporter was then changed to read its clock once, which hid the bug.

**How it showed.** A NetFlow 9 exporter with no cache stamped one packet's start and end 1 ms apart, and abstained as `slow`.

**Cause.** Any record whose times differed was a sign of a cache.

**Fix.** One packet has no duration in a cache either. The signs are now several packets in a record, or an old start.

**What did not work.** An old test's calm flow was one packet that lasted 100 ms, and passed for a cache only by this bug. It now has two.

**Cost.** None.

**Test.** `crates/flow/tests/all/missing.rs`: `one_packet_whose_start_and_end_differ_is_no_sign_of_a_cache`.

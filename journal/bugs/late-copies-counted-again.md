# A late copy of a datagram counted again

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** Copies that came 2 s late counted as traffic.

**Cause.** An sFlow sender remembered 32 datagrams, and one of NetFlow 8.

**Fix.** Each remembers 512, and the older ones count for 3 s.

**What did not work.** With no bound in time, three tests failed whose routers send the very same bytes after a restart.

**Cost.** 4 KiB for each sender.

**Test.** `a_copy_that_comes_hundreds_of_datagrams_later_counts_once` in `crates/flow/tests/all/sessions.rs`.

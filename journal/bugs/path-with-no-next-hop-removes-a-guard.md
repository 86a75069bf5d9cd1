# A path with no next hop removed a guard's router

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `guards` proposed to drop a router whose path had a missing or unreadable next hop, with no warning. A multicast table added a router.

**Cause.** A path with no next hop was skipped, and every kind of table was read.

**Fix.** Such a path counts as one through the unknown next hop 0.0.0.0, so no router is removed and a warning names it. Multicast tables are skipped.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `a_path_with_no_next_hop_or_for_multicast_changes_no_guard`, in `tests/guards.rs`.

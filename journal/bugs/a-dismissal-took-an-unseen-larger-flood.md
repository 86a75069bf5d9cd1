# A dismissal took a larger flood that nobody had seen

**Found by** an independent tester, in the change that fixed [an order's scope](../an-orders-scope.md). 0.8.0 did not have it.

**How it showed.** `dismiss --yes` of an ended false alarm of 3 Gbit/s also dismissed an open flood of 41 Gbit/s on that host in another region, which lost its route.

**Cause.** The command finds a flood's attacks by victim, time and vector, and wrote each one's own peak into its dismissal as "seen". At a terminal it lists them and asks. Without one, nobody had seen any but the first.

**Fix.** Unless the attacks are shown, the first one's peak bounds them all, by the test that makes a dismissal lapse. The command names those that it leaves out. The server's search stays as it is, since `confirm` of a small attack must reach a large one.

**Test.** `a_far_larger_attack_elsewhere_is_dismissed_only_by_one_who_is_shown_it` in `crates/client/src/cli/remarks.rs`.

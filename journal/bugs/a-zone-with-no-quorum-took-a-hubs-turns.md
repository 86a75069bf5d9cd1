# A zone with no quorum took all of a hub's turns

**Found by** an independent tester, on real processes. It came with the shared turns for lists.

**How it showed.** 160 readers followed attacks of a zone that had lost its quorum. The other zone's list then took 2.25 s at the hub, where it takes 0.03.

**Cause.** Each of those requests held one of the hub's 32 turns while the zone's servers, one after another, took their time to refuse it.

**Fix.** While a zone is in trouble, four such requests may wait for it. The others at once get what the hub last knew, marked as incomplete, which is what they got after the wait. Asking no troubled zone at all was rejected: a hub that is still copying a zone's history counts as that too, and the zone can answer.

**Test.** Only the tester's script, since this is a delay.

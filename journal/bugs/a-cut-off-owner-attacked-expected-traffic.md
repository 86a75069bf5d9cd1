# An owner that was cut off attacked expected traffic

**Found by** an independent tester.

**How it showed** An operator expected two streams while one owner was cut off. When the cut healed, both were open attacks for 2 s, and stayed on record.

**Cause** The owner weighed by the version that it had. The fold held its runs against later maintenance and keys, but not against expected traffic or limits.

**Tried** [A stale owner yields to a current one](../a-stale-owner-yields.md). A run keeps the version under which it was named, since its owner takes the new one before the run ends.

**Still open.** That change is [not in the product](../what-an-owner-may-claim.md#why-it-is-not-in), and no test here shows the bug.

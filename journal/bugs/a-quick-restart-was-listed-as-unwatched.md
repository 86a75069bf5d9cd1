# A quick restart was listed as unwatched

**Found by** an independent tester.

**How it showed** All servers were down for 2.3 s. Repeats filled that time and its flood was recorded, but searches listed it as unwatched for good.

**Cause** An owner dated its watch by when watermarks arrived, and a new one began at its first turn. The tracker kept another account of what it had heard. The same code called time watched if half of the routers were heard, although a flood can enter through f + 1.

**Tried** [Watched time comes from the tracker's own account](../what-an-owner-may-claim.md), for all but f routers.

**Still open.** That change is [not in the product](../what-an-owner-may-claim.md#why-it-is-not-in), and no test here shows the bug.

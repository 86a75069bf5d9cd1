# A deaf twin hid a new customer's flood

**Found by** an independent tester.

**How it showed** In a split cell, one collector of a pair got no datagrams from the servers while a prefix was added. A flood on that prefix got no attack, and the region read clear throughout.

**Cause** The collector dropped the new prefix's samples before it relayed them. Its pages named no version, so the owners went on reading it, and took its calm.

**Tried** Marks and link pages name their sender's version and list. Two seconds after a version that protects more, a sender without it vouches for no calm, is read only for want of a twin, and its routers count as unwatched. The fold cuts a whole cell's watched time in the same way. Such a sender still names floods on the prefixes that it knows.

**Still open.** That change is [not in the product](../what-an-owner-may-claim.md#why-it-is-not-in), and no test here shows the bug.

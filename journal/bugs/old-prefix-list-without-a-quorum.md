# A server with no quorum gave an old prefix list, and an old roster in silence

**Found by** an independent test's checker, run by a model.

**How it showed** A program read the list at a server that was cut off, and missed a change that another server had confirmed.

**Cause** [An earlier fix](views-took-one-hubs-old-list.md) only marked that answer `incomplete`. The manual of 0.6.0 tells programs to ignore unknown fields, and that a server which cannot vouch for an answer gives 503. The controller ignored the mark too, and dated its copy as current.

**Fix** `/v1/prefixes` answers 503 without a quorum. `/v1/vantages` and `/v1/coverage` add `incomplete`, and the command `vantages` prefers a server with a quorum, and else warns.

**What did not work** On paper, 503 for the routers too. Their states are what an operator needs in an outage, and 0.6.0's schema says that they need no quorum. A hub must list a cut-off zone from its copy, so its lists stay as they are.

**Cost** With no quorum anywhere, `prefixes list` fails.

**Test** `a_server_with_no_quorum_gives_no_prefix_list_and_says_that_its_roster_may_be_old`.

# Four faults that an export gives no way to see

**Found by.** The decoder's author, and the author of its later fixes, both models.

**How it showed.** A packet between exactly two LAGs, or on a hairpin, counts twice if both directions are sampled. IPFIX behind a queue supports
clear. A hidden cap on samples shows only on a link with many destinations. With no TCP flags a SYN flood is called an ACK flood, so its Flowspec rule
matches nothing.

**Cause.** A member that samples LAG 1 to LAG 2 on the way out sends the same fields as one that samples it on the way in. IPFIX has only a wall
clock, whose step back, or leap second, looks just like a queue, and would hit all routers at once. With few destinations, one download that replaces
another looks just like a flood that crowds it out. A 40-byte TCP packet may carry any flags.

**Fix.** The argument was wrong for [the queue](delayed-ipfix-read-clear.md), [the cap](hidden-cap-few-destinations.md) and [the flags](flagless-syn-flood-named-ack.md), which are fixed. [LAGs and hairpins](two-lags-and-a-hairpin.md) are fixed where the router gives a sign.

**Test.** `crates/flow/tests/all/limits.rs`, each expected to fail.

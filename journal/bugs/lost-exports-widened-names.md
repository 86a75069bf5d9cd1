# A collector that lost exports named whole /16s

**Found by** an independent tester.

**How it showed** One host in each /24 had a flood of twice its floor. One collector of a pair lost 95% of its exports, on its path or in its own sockets. It named the /16s and /20s, beside the hosts that its twin had named.

**Cause** A prefix is a carpet if the flood hits more hosts than could each have their floor. That number came from the samples over all the time that the flood had lasted, heard or not. So 256 flooded hosts passed for 26 floors spread over 256 addresses.

**Fix** `onset/unheard.rs` scales the samples by the time in which they could have come. It takes the larger of two estimates, each without the f loudest routers: by each router's own loss, and by the whole group's. Samples of a backlog, from time that was not heard, are scaled too, since nothing says how many others were lost then. [The decision](../missing-samples.md) has the options.

**Cost** Under loss, a thin carpet can lose its name to narrower prefixes that then lack their floor. Its block is then listed as unconfirmed.

**Test** `floods_get_no_wider_name_in_a_fault_and_are_all_named_after_it`. Before the fix, 10 of its first 40 seeds gave a name that was too wide.

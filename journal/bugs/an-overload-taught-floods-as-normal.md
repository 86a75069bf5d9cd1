# An overloaded collector learned the floods that it could not name

**Found by** an independent tester.

**How it showed** A starved collector missed many of 4,000 floods. Once it had recovered, floods of 12 times the floor on those hosts read clear.

**Cause** A sample was learned once the longest window had passed it, on the grounds that a flood has been named by then. After loss or thinning there may have been too few samples for a name, and each of those few stood for many packets.

**Fix** `key/untested.rs` keeps a class out of one round of learning if more than f routers lacked samples, and the class has tripled and passes the floor. It is learned all the same if the rule had more than it needs, beyond chance. [The decision](../missing-samples.md) has the options.

**Cost** A small new service is not learned for as long as over a fifth of the exports are lost.

**Test** `floods_get_no_wider_name_in_a_fault_and_are_all_named_after_it`. Before the fix, 3 of its first 40 seeds missed later floods, one of them 127 of 256.

# A crowd elsewhere in its block hid a carpet of ACKs, or became an attack beside it

**Found by** the project's own tests.

**How it showed** 400,000 ACKs a second on a /26 were not named while a crowd came to another /26. Where such a carpet was open, the crowd could be named 13 s after it began.

**Cause** All of a block's rise explained the shapes that services have. And while a flood takes a class, that class's prior grows with the other traffic. For ACKs it grew far beyond what came, and was then taken off what explained the crowd's other classes.

**Fix** Traffic to other addresses explains such a shape only if the two have risen together, within the longest window. A prior cancels no more of a class than is there.

**What did not work** Explaining every shape only in place names a site whose halves hold different services. A crowd that begins within a second or two of a carpet gives the same samples as that site, so it still hides it.

**Cost** A block with a crowd has its addresses divided for more shapes, until the crowd is learned.

**Test** `a_crowd_that_comes_before_or_after_it_hides_no_carpet_of_acks_or_of_udp_to_one_port`, and `a_crowd_that_is_learned_beside_a_carpet_of_acks_is_no_attack`.

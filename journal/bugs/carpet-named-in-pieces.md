# With an f of 10, an even carpet was named in pieces

**Found by** an independent test, run by a model.

**How it showed** Six of ten carpets on a /20, through 30 of 40 routers, were recorded under two to five prefixes. Nobody lied.

**Cause** The test of parts credits each /24 to one router, and the trimming takes f routers away. So 16 parts counted as 6, while their repeats all stayed. That ruled the /20 out, and its lucky parts were named.

**Fix** A carpet is ruled out only by the destinations that the remaining routers show. The bound by votes, which only cells with over 32 liars had used, can now confirm any carpet.

**What did not work** We first blamed the trimming of each node of the tree, which is the cause of [another bug](liars-named-a-carpets-parts.md). Counting all destinations was rejected unplayed: one liar could then keep scattered victims waiting for 4 s.

**Cost** A further pass over the hits of a prefix that is still in doubt.

**Test** `an_even_carpet_has_one_name_however_many_routers_may_lie`.

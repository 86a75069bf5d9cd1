# Guards from routes

## The problem

A carrier has some 200,000 prefixes, and nobody can list their exits by hand. BGP knows them. But a guard is trusted for its addresses, so a router that could announce
itself into one could get a customer diverted.

## The options

| option | outcome |
|---|---|
| Follow BGP live | Not built. It gives the choice of guards to the routers that guards are meant to check, and each flap would be a new revision. |
| Read `show route` text | Not built: a parser for each vendor. |
| **Read an MRT dump, and print a proposal** | BIRD, FRR and GoBGP write MRT; only BIRD 2.0.12's was tried. `bgpkit-parser` reads it, built without its download features. |

A million paths take 3.7 s and ten million 12 s (a development build, on a busy machine). Memory stays near 250 MB, since it follows the 200,000 prefixes that are taken, and not the table.

## What the obvious rule gets wrong

"Each prefix is guarded by its next hops" fails in five ways. The test's table has a route for each of the first three.

| case | the obvious rule | ours |
|---|---|---|
| A full table | Peering routers guard the whole Internet | Routes must be chosen, by community, by range or by today's list |
| A customer's prefix also comes from a peer | The peering router joins its guard | Where some paths have the community, only those count |
| A blackhole or a diversion is in the table | A /32 with no guard takes the victim from the guard around it, just while it is attacked | A longer route with no known router gets no row |
| A truncated dump | The library's plain iterator skips what it cannot read, which would read as drift | Any bad record is an error. A cut exactly between two records cannot be seen |
| A next hop is not in the roster | Its router is dropped from the guard | No router is removed while any next hop is unknown |

The peer's address is no fallback for an unknown next hop: in a reflected route it is the reflector, a core router.

A table does not say which routers stand side by side. The proposal groups them by cell, and drift compares only the set of routers, so an operator's own grouping never reads as drift.

# Orders across zones

Each zone applied orders as its own log had them, and hubs joined the results. Five scenes on real processes gave wrong routes, one of them with no fault at all.

| option | why not, or why |
|---|---|
| One zone or hub numbers all orders | A cut would then stop orders in the zones that are in reach |
| The hub refuses to resend an ended order | It cures one scene. Crossing orders still leave the zones with different routes |
| Each zone replays all its orders by rank when one is late | Quadratic in the 4,000 or more that it keeps, and an order comes back once its release is no longer kept |
| The stamp is the order's date | One wrong clock would misdate all later orders, and expiry goes by dates |
| **A hub stamps each order, and the rule is about pairs** | A late order costs one pass, and a mark is never taken back |

These were argued, not built. A stamp is the hub's time, or just above every order that it has copied. So a zone whose copy is not fresh gets a new order with no stamp. An order that is given to a zone itself has no stamp and counts as the newest, so a cluster with no zones and an old log mean what they did.

One old rule was not about pairs: only the longest diversion stayed beneath a new order. A late release can end just that one, so a zone that keeps any stamped order keeps all covered diversions.

A zone's ids still count its log, because controllers store them. A late order names the ones that it must not overtake, in `arrived_after`.

A reader of two hubs had compared sums over zones. It now takes each zone's part from whoever knows more of that zone.

`lab/hubs/tests/hub/order_model.rs` checks all 2,744 triples of 14 orders in every order of arrival, and 200 random histories with cuts, against one ledger.

**Cost.** An order waits for one more round trip to the furthest zone. That was not timed.

**What the first version got wrong,** as an independent test, run by a model, showed:

- It sent nothing to a zone whose copy was not fresh. Hubs with full disks then passed no release.
- Orders that were given at once shared a stamp, so their ids shifted as each was copied. Each hub now has its own rising stamps.
- A resent release also covered the attacks that had begun since its first try.

**Left.** A hub that has copied no zone with an order's first try stamps the second anew. Nothing that it can reach knows the key.

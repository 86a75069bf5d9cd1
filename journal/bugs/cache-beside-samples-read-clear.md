# A router's samples vouched for its cached ports

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** With sFlow on a quarter of its traffic and a cache of 15 s on the rest, a router read calm for the first 15 s of a flood on the
cached ports.

**Cause.** A cache was treated as one more line card: any prompt export with an eighth of its volume could vouch for the router.

**Fix.** The share now works the other way. A cache with an eighth of the prompt export's volume makes the router `slow`.

**Cost.** A router that exports the same ports both ways no longer supports clear. The old test expected clear beside a cache of a quarter, and now
expects `slow`.

**Test.** `crates/flow/tests/all/flows.rs`: `samples_vouch_for_a_router_only_if_little_of_its_traffic_is_in_a_cache`.

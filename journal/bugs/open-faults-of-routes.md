# Faults of routes that are still open

These arguments are on paper. None of the remedies was built. Only the second and fourth rows argue that the present design has none.

| fault | why it stays |
|---|---|
| Routes stay at an output that leaves the rules while the folder is lost | Its address is then on no disk. The servers' copy of the report could hold it, but readers can fetch that, and a URL may be a secret. It could be stored encrypted, under a key that is kept outside the folder. |
| `announced` at a router whose import policy discards the route | BGP has no acknowledgement of a route, so both routers send the same bytes. Only a second channel, such as BMP, could tell. |
| Two controllers exceed a shared budget for 2 s | Each would have to ask the other before it takes more than half of the free places. A dead twin would then delay those routes until it counts as down. |
| A route is not held for discards that f routers or fewer see | Those routers may all lie, and could then keep a customer blackholed for ever. |
| One early withdrawal on an overloaded machine | It is untraced. No log, seed or script of that run was found. |
| Every route stayed `sending` to the speaker, once | It is untraced. Reading found no cause. It did not recur in 107 rounds that each emptied the folder, or in 317 rounds of mixed faults. A speaker that reads a rules file while that is empty keeps running, so that guess was wrong. |
| A controller goes by the old row if a change misses the first zone | Rows have no stamps, so a hub cannot tell which of two zones has the newer one. |

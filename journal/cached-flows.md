# When a cached flow counts

The code is `intake/flows.rs` and `sweeps.rs` in `crates/victims`.

## The problem

The aim is 95% of floods from 1 Gbit/s within the cache's timeout plus 2 s. We had 66 to 76%, and had put that down to the sweep and the datagram, which take up to 1.25 s.
That was half of it. To keep a lump from looking like a spike, each record was played *forward* from its arrival, over its own length and at least 2 s. Most
flood records are single packets, so the mean sample waited a further second in the collector.

The fixed 2 s also hid a false alarm. A cache that is swept every 5 s showed a new game server at 300,000 packets a second as 750,000, over the ceiling.
Software exporters sweep once a minute unless told otherwise. Our generator sweeps each second, so no evaluation saw it; a test of the tracker did.

## Options

`steady.toml`, seeds 11 to 14: 224 abrupt floods of 1 and 10 Gbit/s, as cached IPFIX with a timeout of 10 s. Each row changes one thing from the row above.

| | within 12 s | median |
|---|---|---|
| Played forward over at least 2 s | 70% | 11.33 s |
| Over at least the cache's sweep, which is measured from the gaps between lumps | 78% | 11.06 s |
| **The first second laid in the past, so that it counts on arrival** | **83%** | 10.63 s |
| The first two seconds | 83% | 10.62 s |
| *For comparison, the same floods as sFlow, within 1.5 s* | *85%* | *0.24 s* |

By 12 s a cache has exported the flood's first 0.75 to 1.75 s, so the last row is about the limit. What is left is the floods that give under 30 samples a second, and ACK floods,
which need more samples than that to be told from a service. With routers that take 400 samples a second, not 100, the chosen row catches 95% (112 floods).

These were argued and not built:

| option | why not |
|---|---|
| Count each lump at once, and keep it out of the short windows | The rule divides by how long a flood has lasted. Two lumps a second apart would read as twice the rate |
| Lay the whole record in the past | Long flows that began together are exported together. The attack would end in each gap between their records |
| Replay the router's whole timeline, late by its oldest record | Exact, but a cache with timeouts of 15 and 60 s would make every short flow wait for 60 |
| Insert into a key's log by time | Each insertion moves up to 100,000 entries. An entry already says how long before its arrival it may have passed, so only the copy that is being weighed is sorted |

## What it costs

A router so quiet that it sends a datagram every 20 s looks like a cache that is swept as seldom. A flood's first lump there is spread too thin, and it is found from the second, a second later.

Over the whole mix (`unguarded.toml`, 342 floods, with two seconds laid in the past) the share caught at any delay went from 83 to 82%, all of it below 3 samples a second but for one flood, and the median from 12.1 to 11.3 s.
There was no false alarm before or after, there or in 600 changes of services.

A flow's short last record is played while the one before still is. There it counts only for what it has well beyond that one, or [they would add up](bugs/cached-peaks-too-high.md).

## What is left is a limit of sampling

A cache has exported about a flood's first 1.25 s by its timeout and 2 s. So we played the same 224 floods as sFlow, stopped each after 1.25 s, and set no deadline. That gives the detector the same samples with no cache.

| samples a second | 3 to 10 | 10 to 30 | 30 to 100 | over 100 | all |
|---|---|---|---|---|---|
| cached IPFIX, within 12 s | 48% | 67% | 87% | 98% | 84% |
| sFlow, floods of 1.25 s | 40% | 69% | 90% | 100% | 85% |

With four times the samples the caches reach 95%. Naming more at the old rate would take fewer samples as proof, for every format. `known_bug_a_thin_flood_of_cached_flows_is_named_within_2_s_of_the_timeout` shows one such flood.

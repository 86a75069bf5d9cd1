# False attacks that take days to show

## The problem

The tracker [failed its gate](the-switch.md) with 2 false attacks in 10.7 calm region-days. A region-day costs nine minutes of a core, so waiting for more examples was too slow.
We printed each router's figures whenever a flood was named, and then crowded each kind of case into a scene of its own. All figures are from the rig, in virtual time.

`lab/scenarios/routers/calm-dense.toml` has the services of half a region-day in five minutes, for 30 s of a core. Some 110,000 of its services, which is 15 region-days' worth, gave three further kinds.

## Causes

| what was named | cause | change | before; after |
|---|---|---|---|
| A standing web server, as SYNs | 19 SYNs came by chance where 4 were usual. Handshakes needed only 11 nats, as if calm traffic seldom had them | They need 18, like the common shapes. That is 3.6 more samples on a busy host, and none on an idle one | 2; 0 of 15,000 servers, in a minute each |
| One flow from port 3389, as RDP | Four samples in 0.18 s read as 35 Gbit/s, and above the ceiling one source is enough. "Four deviations" divided that rate by 3, where a Poisson count needs 19 | The bound goes by the count's cube root | 10; 0 of 50 such flows at 1 in 131,072 |
| A QUIC server at 62% of the ceiling | The same flaw. A few coarse samples read as 2.25 ceilings, which was 2.7 deviations and not 4 | The same bound, with 3.5 true deviations | seen once |
| A backup from 30 servers | Its first 162 samples had no push | Full segments need up to twice the sources while they have under 256 samples | seen once |
| A scan from one source | A crowd began in the same /16, and its handshakes lent the scan their sources | If repeating sources have most of what is unexplained, explained samples count as calm ones | seen once |
| An upload from 20 servers | Its few pushes all came through the router that is trimmed | With fewer than 28 sources, full segments need 1,536 samples and not 256 | 3; 0 of 200 |
| A burst on a trickle | As the burst left the shortest window, 20 of its samples remained, and two stray ones made those last | A window names nothing if the 54 ms before it had more | 3 of 100 runs; then 2 of 300 with twice the trickles |
| The same | In the longest window, a trickle with a low baseline passed for the start of the burst's first 5 ms | The share that must lie before the last 40 ms grows with the flood's age, from 1/31 to 1/8 | 2; 0 of 300 |
| A service behind routers that were silent while it was listed | Their baseline covered 2 s, but was doubted as the cell's 17 s were | The doubt goes by the shape's own routers | 10 of 20 runs; 0 of those 10 |
| The same, if they were silent from the start | The key was picked only after their first 3 s | Having no baseline says nothing of a router for 5 s | 3 of 30; 0 of 60 runs |

Liars had also added the vector `udp` to a DNS flood. Their NTP raised the count of which DNS needed a quarter, and whatever had no reflector's name was called UDP. A part now needs a quarter for that name too.

## What it costs

On four populations of an outside generator, 320 floods were named within 0.1 s of their earlier times, but for one that was lost: small UDP close to its ceiling.
That was with 4 true deviations, so we took 3.5, which is stricter than the old bound only under 350 samples.

## Wrong guesses

- **The scorer's labels.** It blamed a live stream and a web surge, since those were the latest events nearby. Neither had any part in it.
- **That a change for ramps had caused both.** Claims name the flow from port 3389 too, on the same seed. They share the 11 nats as well, though they missed that window.
- **That new resolvers would be next.** A rough count gave 0.05 false attacks in 16 region-days. Of 30,000 resolvers near their top rate, none was named.
- **That services near their top rate would show the QUIC server's fault often.** With the old bound, none of 29,600 did. It also needs one very coarse router beside fine ones.

# A collector with an empty disk

A collector's file holds only its key and its servers' addresses. With an empty disk it dropped every datagram until a server had sent its routers, so a collector that was replaced in an outage of the servers lost that outage's floods. A test on real processes showed it.

## The choice

| option | outcome |
|---|---|
| Put the roster and the prefixes in the collector's file | Not built. The file goes stale with every change, which is why it has neither. |
| Track by exporter address with no roster | Not built. Cells, liars and victims all depend on the configuration. |
| Hold the raw datagrams, and play them once the roster is there | Chosen. The collector is handed the time, so the same code runs in steps of 10 ms of the past, and its runs wait in the outbox as in any outage. |

The readers go on holding datagrams while the backlog is played, and wait only for the last few: 2 to 35 µs in every run.

## Measured

Four routers with sFlow, three servers, real processes, an optimised test build.

| case | result |
|---|---|
| One flood inside the outage, and one that outlasts it | Two attacks. All four dates were within 28 ms, and both peaks were 402,285 packets a second for a true 400,000. |
| 19 s of calm and floods, 3,876 datagrams | Played in 30 ms. |
| 256 MiB of a storm on 300 hosts, 3.9 million samples | Played in 2.1 s. A /25 read 49.0 Mpps for a true 48.8. The 2,525 oldest datagrams were dropped, and their time was listed as unwatched. |

The cost is up to 256 MiB of memory, only until the first roster, and that delay before the first report. A first start also waits for the servers' baselines: one round trip and their transfer, 0.4 s more with a dead judge, and 2 s at most.

## What the first draft had wrong

- It played the exports to cold links. A cold link takes no normal until a judge has spoken, so a flood of 3.2 Mpps on whole links left no trace, while its time now counted as watched. The servers' baselines are therefore fetched first. With none, that flood is still lost.
- It applied the hour's limit only when a datagram came. A day of silence after one datagram would have been played step by step.
- It held exports whenever the roster was empty, so also after the last router had been taken away.
- It told a tap of the first roster only.

## Not done

The datagrams are not written to disk, and a lone vantage, which has its router but lacks the prefixes, holds none. An hour's backlog in a cell of many routers was not timed.

# Growth with collectors and zones

## The question

How do the samples that are served grow with collectors and zones, and what gives way first at 100,000 routers?

One machine holds three collectors of 2 million samples a second and their generators, and so cannot show it. Collectors share nothing but their servers, so the smallest cluster that reaches 100,000 routers has 21 collectors of 5,000 routers each, nine servers and two hubs.

## Method

Each collector has a machine of 8 cores, of which it gets 5. The other 3 play its routers over loopback, with the calm traffic of the ingest benchmark, so the machines' tunnels carry only reports and streams. A cell has one collector, and no twin. A `watch` beside each collector times four floods of 3,000 samples a second in its cell, at the hubs if there are any. Served samples are those sent, less what the socket dropped and the collector thinned. Costs are of seconds 60 to 85. The machines' speeds differ by up to a factor of 2.

## Results

[The manual](../docs/performance.md#growth-with-collectors-and-zones) has the table of 743dceeb. The first runs, of 4bd9e24a without LTO, found [an overload that fed itself](an-overload-that-fed-itself.md):

| of 50 starts at a million samples a second | 4bd9e24a | 743dceeb |
|---|---|---|
| unknown for over 30 s | 32 | 2 |
| named an innocent | 18 | 0 |
| median cores | about 2.6 | 1.55 |

In that run, collectors lost up to 23% of their datagrams, and generators were up to 0.5 s late. So the host may have been starved, but that is not traced. At 2 million samples a second, all 21 collectors of 4bd9e24a thinned 9 to 22%. That was not repeated.

Served samples grow in step with collectors up to the 21 that were tried, and zones add nothing to that. They divide the servers' load.

## What gives way first at 100,000 routers

This part is arithmetic from the runs, and was not measured.

1. **Distant readers, in a campaign.** If victims grow with routers, 100,000 attacks begin at once. 10,000 already hold a distant reader's stream for [1.9 s](the-carrier-on-separate-machines.md#the-second-question), and a stream is in order. So a new flood would reach it some 15 s late, and every operator's screen would load 260 MB. Zones do not help, since a hub's reader gets all of them.
2. **One zone's fold.** A storm on 100,000 hosts takes 10 s to name and record on one machine. More zones cure that.
3. **The links to the servers.** A server receives 1.5 to 2.3 kbit/s for each router in calm, and twins double that: 320 Mbit/s for one zone of 105,000. That matters where a flood shares the link.
4. **A very large cell.** One thread leads a cell's weighing, and it was 62% busy at a million samples a second. So keep a cell under that, and add cells.

The servers' cores and memory, the hubs in calm, and `init` (1.2 s for 105,000 routers) are far from any limit.

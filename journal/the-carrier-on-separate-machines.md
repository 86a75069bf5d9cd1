# The carrier on separate machines

## The question

Does a large new flood reach its zone's slowest reader in 160 ms at p99, a router in 250 ms, and every reader in 1 s, with no wrong answer, when all of this holds at once?

- three zones and two hubs, 80 to 220 ms apart, with 10 ms inside each zone;
- 10,000 unequal routers, a million prefixes, 40 readers, and a campaign on 10,000 victims;
- a server's and a collector's loss of power, then 2% loss, then a continent cut off with orders on both sides.

One machine of 32 cores cannot answer it. The routers alone take 9 cores or more, the collectors as many again in a campaign, and the links that `lab/blackbox/sites.py` delays carry too few packets for the exports. It also cannot lose unsynced writes, or a connection without a reset.

`lab/blackbox/carrier` plays it. Each of nine sites has a server, a host with two collectors, and a host with a region's routers and four readers. Each zone has a controller, and there are two hubs: 32 machines. Fewer would put a region's two collectors, or a collector and its routers, under one power switch.

# A generator of routers

**Problem.** Version 0.3.0 passed its own drills and named under 15% of attacks on two outside simulators. Its generator made counters for
whole links, with floods sized as a multiple of each link. So no drill ran the decoder, no flood had a victim and a size of its own, and calm had no busy hosts.

The new one was written without reading the detector or the outside simulator's source, and before the detector by victim existed.
Its traffic has not been changed since its first commit, except to add export formats. Its shares and rates are assumptions.

## Samples, not packets

A region carries 50 million packets a second, and its routers sample 10,000. So only the samples are drawn.

| option | |
|---|---|
| each router keeps a table of its streams, and picks one for each sample | Not built. Every onset, pulse and reroute changes tables, and each router works out each stream's rate again. |
| each stream is worked out once a frame, and then walks its routers | Chosen. A router keeps one number: the expected samples until its next. That is a Poisson process with no table. Onsets are exact although a frame is 50 ms. |

Everything that happens is a *leg*: a stream, a time, and the routers that it crosses. A pulse, a scrubbing centre, a failover and a liar who hides a flood are all
legs that are cut or left out, so the player knows none of them. Rates wander by a hash of the time, which needs no state. A test shows that routers send the same bytes however they are split among processes.

It writes about 6 million samples a second on one core (6.1 GB in 5.0 s). A trial of the same traffic took 106 s at first, and 27 s after the detector's first tuning.

## What it found

The first trial, minutes after the detector first worked, had one seed of each workload:

| found | how |
|---|---|
| an overflow on every IPv6 victim, which aborted debug builds of the collector | a tenth of the victims are IPv6 |
| a standing web server alarmed 18 times as a SYN flood | busy hosts are there from the start |
| plain backbone traffic alarmed as a /16 in warm-up | 1 in 32,768 on links of 20 Gbit/s |
| one liar turned a real surge into a flood, by adding packets of one size | `framed`. Trimming the count is not enough: the shape must be trimmed too |
| a flood's size was 27 to 42% of the truth | a third of the routers show their dropped samples only in the pool |
| the detector cost 3 to 6 µs a sample | a trial's own run time |

Real tools found what neither generator did. `wrk` on 400 or 800 kept-alive connections was an ACK flood within half a second: its requests have one size, and a download is answered by bare ACKs.
The generator's web and cache roles have more clients and more varied requests, and passed.

**Ten region-hours are too few.** With no false alarm in their 3,000 changes of services, the detector looked done. A run of 30 region-days, of which 22.5 were finished when it was read, gave 79, of four kinds:

| kind | count |
|---|---|
| a scan of a prefix from a few sources, credited with the many sources of the prefix's normal SYNs or ICMP | 59 |
| a reroute that tripled nearly half of a cell's links, with no rise in their sum | 12 |
| a large UDP service that crossed the default ceiling for seconds, by chance or by being counted at both its old and new routers | 6 |
| a busy resolver taken for reflection | 2 |

After the fixes, 30 region-days of new seeds gave 9. Five were the same scans, with a liar supplying the sources: a fix tried only against honest traffic left the liar's version.
[The evaluation](../docs/evaluation.md) has today's figures.

## Wrong guesses in the audit

- **A plain flood is plain everywhere.** With a guard in another region there are two attacks, and the entrances' may rest on 9 samples a second while the guard's has 83. Each must now be plain.
- **A peak is within a factor of 2 of the truth.** Not when one of three entrances carries nearly all of it: with one tolerated liar the rule must clamp that router. The lower bound now leaves out the f loudest.
- **The latest nearby event caused a false alarm.** It blamed liars and VPNs for what scans and reroutes did, since events overlap. It now prefers an event on the very victim.

The audit used to check a verdict's `targets` against the floods, with special cases for targets that outlive their flood. It now checks each attack's begin against the floods,
and `targets` against the open attacks. That is stricter, and has no such cases.

## Real traffic

The first run of `lab/routers/real-traffic` "missed" three floods and "passed" three crowds, all wrongly. `hping3 -i u10` sends 15,000 packets a second, not 100,000, and some
connections through the address translation failed, so their tools gave up. The script now counts the packets on the link, and fails a case that sent too few.

# Profiles: servers ask, and senders answer with a whole sample

Operators could not see where a flood comes from, or whether a rule stops it. [telemetry](telemetry.md) has the first design, which 0.7 [left out](features-left-out-of-0.7.md). Its premise stands: no tracker has a part, and senders answer from samples of their own. With the relay, an owner in a server has the stream too, but that has 16 bits of the source and no interface, and a whole cell's owners are collectors. So one path through the senders still serves every layout.

## What changed from the first design

| question | the first design | now, and why |
|---|---|---|
| Who holds an attack's sample | Each server, from a stream of headers that it renewed every 0.9 s | The sender, once for all servers. A server asks for a copy at 4 s, as the age doubles, and at the end |
| A campaign | 64 attacks were watched. The others were visited once, 768 at a time, so a short one had only the blind picks: by estimate 0.4 a second among 10,000 | All are watched from their verdict, and share 330,000 headers. Each of 10,000 had 31 or more, in 300 that were read |
| A lost datagram | Its headers were gone | An answer is shuffled, so the pieces that came stand for the rest. The next answer is whole again |
| Twins | Senders were told their sets of routers, in their configuration | The server works the sets out. Twins, later answers and peers' files are versions of one part, and one rule merges them |
| A slow or lying sender | It held a place among the 768 for 10 s | Each sender has its own queues and window. It is heard only in answer to a question, and only up to that question's size |
| A sample's cost in an attack | A hash lookup for each length of prefix | One or two bit tests. The lookup comes only after the dice have chosen the sample |

The first column is by reading: that code was not run again. The price of the new way is that samples since the last copy are lost if all of a router's collectors restart, which can be half of a short attack.

## What a sample costs

`cargo run --release -p floodwatch-evidence --example evidence_cost` plays 6 million samples a second of 1,250 routers, with no decoding and no answers.

These are the lowest and highest of three runs, in nanoseconds of wall time for each sample, on a machine at a load of 200. At a load of 100, one run gave 1.2 with no attack, 4.4 with one, and 24 with 10,000 that had most samples.

| open attacks | their share of the samples | in the reading thread | in the thread that gathers |
|---|---|---|---|
| none | | 2.1 to 5.0 | 0.4 to 1.4 |
| 1 host | 1% | 5.6 to 9.5 | 1.5 to 3.3 |
| 1 host | 90% | 18 to 30 | 9 to 21 |
| 10,000 hosts | 1% | 9 to 14 | 12 to 19 |
| 10,000 hosts | 90% | 27 to 45 | 66 to 106 |
| 10,000 hosts and 9 carpets | 1% | 23 to 30 | 15 to 21 |
| 10,000 hosts and 9 carpets | 90% | 25 to 35 | 64 to 87 |

A calm sample costs a collector 2,200 ns in all. Gathering is mostly cache misses, about six for each header. The example lets it run freely. The daemon holds it to a tenth of a core, and the recorders then copy less. The lookup without the bitmap was not measured.

Halving the least quota of hits saved about a quarter of the gathering. But an attack among 10,000 then had under 20 headers after 8 s, so that was taken back.

## How long a reader waits

Three servers, two collectors and a generator of 40 routers shared three cores with other work, in the development build. The campaign had 10,000 hosts of 15 samples a second, and lasted 45 s. Times are medians in milliseconds, of 6 or 15 requests, with the worst in brackets.

| | the attack itself | its profile | its pcap | `attacks ID` |
|---|---|---|---|---|
| One attack | 2 (2) | 18 (30) | 14 (19) | 31 (51) |
| One of the campaign, while its last half was being named | 6 (36) | 89 (205) | 87 (201) | 183 (349) |
| A large attack amid it | 16 (148) | 137 (193) | 267 (386) | 307 (528) |
| One of the campaign, from the disk | 8 (12) | 6 (13) | 7 (10) | 39 (55) |

That is one run, and the cores were full in the campaign. The evidence thread of a collector took 0.001 cores in calm, 0.006 with one attack that was being read, and 0.11 in the campaign, where the whole collector took 0.78. A server's took 0.02. Each member had all 10,001 profiles 60 s after the floods had stopped, in 41 MB. The page makes the same request, and was not timed.

## What went wrong

- **The thread's rest went by the wall clock,** at eight times as long as its last turn. On busy cores a turn seems long, so it sent 16 datagrams five times a second. Readers gave up after 400 ms with no samples, and 431 of 10,000 profiles were on disk 75 s into the campaign. It now goes by its own CPU time.
- **Each answer asked each decoder** whether it marks drops, through the locks of the reading threads. That is now remembered for a second. Both cures went in together, with bursts of 48 datagrams, so their gains are not known apart.
- **A large attack amid a campaign still took 440 ms to read.** I blamed the thread's rests, and let it answer between gatherings, which gained nothing that one run could show. The cause was the budget: the archive's answers kept the bucket empty, so a profile of 43 datagrams took 240 ms in virtual time. The archive now leaves 56 in the bucket, and it takes under 80.
- Quotas of hits were for each batch, and a reader makes batches 50 times as frequent. They are now for a round of 200 ms.

## For what comes next

- **Traffic** needs sums of the picks by customer, and a second kind of file.
- The drills' generator runs the collector's core without its daemon, so its attacks have no samples. The demo's have.

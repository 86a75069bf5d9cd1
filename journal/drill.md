# The drill and the audit

Figures were measured on a 32-core AMD EPYC VM that other builds shared; the load is given where it matters.

## The problem

The promises are about real processes: a `SIGKILL`, a socket buffer, a stream that stalls. A drill must inject
those faults with no root, at a chosen millisecond, run beside other drills, spread over real hosts, and be
cheap enough that it is not itself what is measured.

## No channel between the parts

The first sketch had the drill command its children over pipes: "you are deaf now", "your clock is ahead now".
That needs a pipe for each of 10,000 processes, puts a queue between a fault and its moment, and does not cross
hosts. Instead each part derives the same plan from the run's folder and t0, and looks faults up by the clock:
proxies, vantage processes, junk senders and the faulty disk alike. t0 comes from `run.json` or from `--t0-ms`.
So a local drill is the multi-host parts and a supervisor, and there was nothing more to write for real hosts.

The price: "busiest" must be a function of the scenario and the topology, not of measured load. With a
leaderless ledger and static placement that loses little.

## Ports

Binding port 0, closing it and handing the number to a server has two races: another drill, and any outgoing
connection while the server is down for a `kill`. Passing sockets down would put test code into the daemon.
Servers get blocks of four ports from below the kernel's ephemeral range, and the drill holds the first of each
block as a lock. Proxies bind port 0 and never let go.

## Cuts

Closing a proxied connection is not a partition: it tells both sides at once. A cut here stops forwarding, data
and closes alike, and delivers what it held when it heals, so servers get stale messages late. One detail needed
care: a proxy accepts a connection that a real partition would not, so a call that is given up during the cut
must never reach the far side, or its stale hello arrives after the healing.

## Nothing outlives it

Each child gets `PR_SET_PDEATHSIG` with `SIGKILL` between fork and exec. A pipe that closes, or `SIGTERM`, would
not end a paused server. The signal follows the *thread* that forked, so all children start on the main thread.
Starting children as `/proc/PID/exe` survived a rebuild but named them all `exe`; it is now only the fallback.

## The generator was starved by a neighbour's compiler

With four drills and several builds running (load 55), one vantage process fell 11 s behind, though it needed
0.3 core, and the builds ran at nice 19. Deadlines were missed in three of four scenarios. The first guess was a
backlog spiral in the catch-up loop. It was the scheduler's autogrouping: Linux shares the CPU by session, `nice`
counts only within one, and four whole clusters were one session. With `setsid` in each child:

| same four drills at once, load 54 | worst lag before | after | p99 time to alarm before | after |
|---|---|---|---|---|
| 10,000 vantages, many regions attacked | 7,340 ms | 37 ms | 363 ms | 101 ms |
| 10,000 vantages, drowning | 11,469 ms | 86 ms | 197 ms | 94 ms |
| 2,000 vantages, disk faults | 299 ms | 24 ms | 129 ms | 82 ms |
| 4,000 vantages, 20 ms round trip | 676 ms | 33 ms | 346 ms | 144 ms |

The lag line is what told a starved generator from slow servers. It also showed a flaw in the summary: a process
that was far behind had not written its record, so the worst lag was left out. The drill now waits for them all.

## The generator's cost

10,000 vantages, a quarter of them claiming a flood (300,000 datagrams/s), variants run side by side:

| variant | cores |
|---|---|
| each vantage on one of four ports, about 3 datagrams a send | 2.13 |
| the four ports in turn, about 12 a send (kept) | 1.87 |

The guess that it was bound by cache misses, since every vantage's state is visited 100 times a second, was mostly
wrong. Playing squads of 32, 80 or 320 vantages five slots at a time gave 1.84, 1.81 and 1.80 cores against 2.01.
A tenth was not worth heeding notes 50 ms late, so it was dropped. It came back for large fleets: see
[the generator's cost](generator-cost.md).

It was kept where it pays. A process with one vantage spent 36 us on each of its 100 wake-ups a second: 4.05 cores
for 1,250 processes, at 1.3 MB of private memory each. Such a process now plays a tick ahead, and wakes only to send:
2.18 cores, with a lag of 3 ms at p99.

## The audit

It takes a record of what clients were told and the truth of the run, and shares no code with the servers or the
client's merge. A thousand readers hear the same bodies, so each body is parsed and kept once. Availability is
computed exactly from the leases, not sampled, so the microseconds between a verdict and its status count: it reads
99.96 to 99.99% where sampling every 50 ms reads 100%. Each checker has a test in which a planted flaw breaks it.

Faults injected from outside come at unknown times, so everything is an outage. In the first version an outage
excused any alarm after a flood, which would have made the false-alarm check empty in just that mode. An alarm is
now held to its epoch whenever it arrives.

Two of its own accusations were wrong, both found by an overloaded run of 100,000 vantages:

- An alarm's epoch came up to 90 ms *before* its flood. Liars' reports from before the onset count among the
  witnesses, and the epoch is that of the (f + 1)-th newest. The alarm itself was shown after the onset. The check now
  allows an epoch up to a lease early.
- An alarm that stayed open too long was counted as a wrong verdict. It is slowness, and now breaks progress.

The first fix was half of one: the check of targets still used the early epoch, and called two true targets
innocent on the next overloaded run. It now counts floods up to the alarm's arrival.

## 100,000 vantages on one machine

The first run took 22.6 cores for the generator, and alarms took 1.7 s at p99. Half of all CPU was traffic and scoring
in user space; cheaper draws in the generator and whole batches brought it to 15 cores for 3.7 million datagrams/s.
About 2 us of each datagram is the kernel's loopback path, which one datagram a report cannot avoid.

With the servers' 6.7 cores that fits in 32, but the machine was never free of 14 cores of batch work:

| 15 servers, 1,000 readers | p50 | p99 | generator lag p99 |
|---|---|---|---|
| beside the batch work | 163 ms | 251 ms | 4.7 ms |
| with each child's autogroup at nice -15 (15 s) | 187 ms | 242 ms | 5.8 ms |
| under `chrt -r 1`, standing in for an idle machine | 100 ms | 127 ms | 2.1 ms |
| the same with 15 readers (15 s) | 77 ms | 93 ms | 1.0 ms |

More weight did not help: a server's threads still waited about 1 ms at each wake-up, for there was no idle core to
wake on. The generator's lag looked harmless in those runs, so the summary now also says when the servers waited
for cores. Fan-out to the readers costs about 34 ms. Three times as many reader processes changed nothing, which
points at the servers: each of eight simultaneous verdicts is followed by a status of 64 regions, to 134 streams each.

## What it found in the product

No wrong verdict.

- 32 random scenarios of 45 s (3 to 7 servers, round trips up to 65 ms, 295 faults, 980 timed floods): every promise held.
- 600 s over TLS with 242 kills and pauses of one, two or all three servers, injected from outside: 1,009 verdicts, none
  wrong. Ten of 486 floods raised no alarm. They last 0.4 to 1 s and all three servers were at times down for
  longer, but the faults' times were not kept, so that cause is not shown.

A clean run proves little if the faults do nothing, so tests show that each fault, on every server at once, holds an
alarm back, and that wiping or rolling back every disk is caught as a lost verdict.

## The checks and faults of 0.6

Reader k follows servers k and k + 1. Besides the readers, the drill polls every server 20 times a second,
carries one cursor from server to server, and at the end reads every server's history.

| check | broken by |
|---|---|
| shown verdicts last | one `seq` in two forms; an epoch that does not rise; a shown verdict that is missing from a history; a status that contradicts its verdict |
| readers only go forward | a stream that skips, repeats or steps back; a read that is behind what anyone was shown before it began |
| attacks begin, change and end in order | a second attack on a victim that an open one covers; a change or an end of one that is not open; a peak that falls; a `status` or `targets` that the open attacks do not bear out |
| no false alarm | an attack with no flood, or after it; a victim that no flood hit, or more than 4 bits wider than one and wider than /24 or /48 |
| no false clear | clear a second into a flood, a silence or a server's being cut off; a lease of over a second; an attack that ends in the middle of a plain flood |
| floods are flagged in time | a victim that is named later than its table says; an alarm after 150 ms + 10 ms + 4 round trips, or with no target for a flood that has one |
| attacks are described rightly | for a plain flood: a vector that it lacks, a date over a second before its onset, or a peak that is over twice its size, or under half of what it is without its loudest routers |
| readers are served | over 1% of unknown with no cause; an attack that is still open 10 s after a plain `[[attack]]`, 23 s after another, or 5 s after a `[[flood]]`; a clear shown 2 s after its epoch while no server is faulty; a read that takes over 1 s; a stream that never catches up |

A *plain* flood is one that chance cannot hide: a steady `[[attack]]` that gives 40 samples a second without its group's
loudest routers, or a `[[flood]]` with a deadline.

The first five are the safety checks, and always apply. The others are waived during an outage, and for 3 s afterwards. An outage is the loss of both collectors of a region, or two faulty servers (three with five members). With one or two members, a member that cannot vote is also an outage, as is any fault of a sole member.

A restarted process counts as faulty for 2 s more, and a wiped collector for `warm_up_s` beyond that. With five members, a reader whose two servers are both faulty is owed no service meanwhile, or for 3 s afterwards, but still counts in the summary.

### How faults are played

| fault | how |
|---|---|
| `kill`, `pause` | `SIGKILL` and a restart on the same ports, of a server or a collector; `SIGSTOP` and `SIGCONT` |
| `wipe`, `rollback` | `kill`, with the data folder removed, or replaced by a copy taken just before t0 |
| `power-cut` | `kill`, and the server's [own file system](#power-cuts) drops what was not synced |
| `split`, `isolate`, `cut`, `rtt_ms` | A proxy on each directed link between servers, and on each API. A cut sends no reset, and held data arrives once it heals. |
| `deaf`, and the UDP side of `isolate` and `rtt_ms` | The vantage processes drop or hold the datagrams. Real collectors send through a relay that does. |
| `clock-step`, `slow-disk`, `full-disk` | The real server runs on a faulty clock and storage backend. A full disk fails every write with `ENOSPC`. |
| `junk` | A process for each server. A lookalike is a collector's page with a wrong authenticator. |

### Power cuts

Each server keeps its data on an ext4 image, `deployment/data/sK.ext4`. A cut shuts that file system down without flushing its log, so the server loses what was only in the kernel's cache.
This needs root, loop devices, `mkfs.ext4` and `mount`. The mounts end with the drill, even after `kill -9`.

Torn sectors are left to [the store's own test](simulator.md#what-it-does-not-cover). The server's connections close at once, so add `isolate` for the silence of a dead machine.

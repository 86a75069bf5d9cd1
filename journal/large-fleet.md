# 100,000 vantages behind collectors

**The problem.** With 100,000 vantages, 15 servers and 1,000 readers on one machine, 77 of 512 floods missed the deadline, and the servers took 8 cores. The targets were a p99 of 100 ms and 2.5 cores.
**Both are still missed.** The servers now take 4.6 to 5.1 cores. Every deadline was met in two runs of six, those with the quietest host.

Whole runs are on a VM of 32 AMD EPYC cores that ran nothing else. Its host had other tenants, so each row gives the seconds for which the VM's cores waited for the host's. Times are by an outside observer.

| build | p50 / p99, ms | late | servers' cores | generator's cores | waited |
|---|---|---|---|---|---|
| ccda907 | 131 / 209 | 77 | 8.0 | 9.4 | 7 |
| cfe3a63 | 95 / 124 | 0 | 4.6 | 8.6 | 2 |
| 562fda4, with the same changes | 100 / 296 | 29 | 4.8 | 9.5 | 41 |
| 562fda4 again | 96 / 167 | 16 | 4.6 | 9.2 | 132 |
| 2959909, the release | 109 / 207 | 34 | 5.1 | 10.5 | 155 |
| again | 97 / 141 | 0 | 4.7 | 9.4 | 3 |
| again | 96 / 141 | 2 | 4.9 | 9.7 | 9 |

Most of the median's gain came with [not holding a large cell's alarm back for its victim](../docs/links.md): just before that, the drill's was 121.
With half of the regions flooded at once (`half-flooded.toml`), the drill's p99 was 135, 153 and 162 ms. One to four floods of 256 were late, with the generator 74 to 107 ms behind at p99, and availability was 98.6 to 98.9%.

## What the profile said

The guess was that readers and traffic between servers were nearly all of it. They were 60%. Cores for all 15 servers:

| thread | before, on a busy machine | after the first changes | after all | what is left |
|---|---|---|---|---|
| reports | 2.9 | 1.3 | 1.4 | 175,000 datagrams and about 28 million link reports a second. A third is the kernel's |
| node | 2.8 | 2.4 | 1.8 | Flat: sending 23%, receiving and decoding 17%, waiting 15%, taking inputs 14%, polling 16% |
| API | 1.3 | 1.2 | 1.1 | 2,000 streams, and about 10 KB for each status. With 15 readers it is 0.2 |
| disk | 0.2 | 0.2 | 0.2 | |

The floor for this design is about 1.5 cores, by arithmetic and not measured: 2.5 µs of kernel for each report datagram, 12 µs for each of 40,000 stream writes, 22 µs for each of 12,000 datagrams between servers, and the syncs.
The rest is spread thinly over threads that wake with cold caches, for 120 µs at a time. Three servers judge the same fleet on 0.6 cores each, so most of the cost is that of having 15.

| change | why | gain |
|---|---|---|
| Link news is not repeated once a note says that the alarm is open | It was 40% of all datagrams, since liars turn witness at each flood's end | 240,000 to 170,000 datagrams a second |
| A repeated claim on an open attack is weighed at leisure, and a roster without gaps is not searched | Two binary searches for each entrance were 10% of the thread | Not measured alone. The first version let a liar hold an attack open, since no round met a weighed dossier |
| Reports are decoded without branches, and one that only renews the last takes a few instructions | 28% of the thread | 18 to 12 ns a report in the server, for the first part. The second gave 10.4 to 8 in `links_cost` |
| Probes leave with the news, connections beat together, and learners get two ticks' news at once | Half of the wake-ups were timers of single links | 20,000 to 14,000 wake-ups a second, and 0.55 cores |
| Vantages' states take 1 to 4 bits, not 3 bytes, and a whole datagram is not reassembled | States were 14,000 datagrams a second, by arithmetic | With fewer rounds of the node, 2.8 to 2.1 cores, on a busy machine |
| Verdicts are paced with their statuses | [Below](#verdicts-wait-for-their-status) | 1.3 to 0.85 cores, on a busy machine |

A store whose *address* was chosen without a branch was slower than a plain test for the usual case.

## Where the time goes

| step | ms | how it is known |
|---|---|---|
| Until a judge can know | 65 | virtual time |
| The generator's lag, the judge and the commit | 10 | With 15 readers, the same run gives a median of 75 and a p99 of 88 |
| To the slowest of 1,000 readers | 20 | the difference |

So the miss is the fan-out. Eight alarms take two or three slots, and each slot is a status for 2,000 streams, written and read on the same machine. None of these moved the p99 from 113 to 118 ms, in one run each:
no burst in the pace of events; one API thread; no short time slices; the generator at the servers' priority. Four times the reader processes did not help either, in a run on a busy host.
Sending an alarm's verdict ahead of its status should be quicker. We did not build it, since every reader would show unknown in between.

The generator now works 20 ms ahead and reads its state in order. That did not lower its cost by more than the noise: it is the real tracker and scorer, for 100,000 routers.

## Verdicts wait for their status

[At first](one-cursor.md#statuses-are-the-cost) verdicts went at once, and statuses were paced. A reader shows unknown between the two, and each end of an attack cost a write to every reader.
Now they go together. A region's first alarm never waits, other new attacks wait up to 20 ms when they come thick, and ends and changes ride with the next event.

`busy-readers.toml` has 1,000 readers, 64 regions with three attacks open, and a new attack in every tick. On a saturated machine of 8 cores, availability went from 83.6 to 96.4%.
On 32 cores all 960 attacks with a deadline met it, in all three runs, at a median of 87 to 89 ms, and the three servers took 2.6 cores.

Availability there was 99.0 and 99.1%. The drill timed a verdict and the status behind it apart, and took the union of those microseconds over 1,000 readers. We took that for most of what was missing.
It was a quarter: with one time for both, the figure is 99.25%. [The rest](bugs/busy-readers-read-unknown.md) lies between a verdict and its status too.
With 10 readers the same scenario gives 99.98%, in three runs on 32 cores. The figure counts a moment as lost if any one reader has no status, so it falls with their number.
`known_bug_a_busy_reader_reads_unknown_between_a_verdict_and_its_status` shows the one gap that is known. Showing the old status through it would put a reader behind a verdict that it has handed out.

With 22,400 attacks open, `attacks --json` once printed nothing. It does so again with 24 busy loops on the four cores of its only server. It then exits 2, and says on standard error that the server is stalled.

## A liar's spam

A lone vantage holds a key, and could [take the lanes in turn](collectors.md#lanes) as a collector does, and so fill them all. Now a salted hash of its number ties it to one of 16 lanes, as in 0.3.0, and collectors keep their turns on eight others.
It cannot leave its lane and keep a valid tag. It can still send junk under other numbers, as anyone can. Choosing lanes by the source address would confine that too, where addresses cannot be forged, and was not built.

Polling 24 cold sockets was then a sixth of a calm server's reading, so the reader waits with `epoll`. It also steps every 10 ms, not 5, and sooner when a judge is due.
For 10,000 calm vantages, on one machine of 8 cores, in turn: 0.62 and 0.63 cores for 0.3.0, 0.36 and 0.39 before these changes, and **0.27 and 0.30** after. The target was half of 0.3.0.

## Three times what the servers can take

For 10 s, each of three servers was held by a control group to a third of the CPU that it had been using, with 20,000 vantages and floods throughout. One run.
No verdict was wrong, the slowest alarm took 1.9 s, and every region was known again in the second second after the limit was lifted.

**The offered load did rise,** from 33,000 datagrams a second to 41,000 on average and 48,000 at most, and fell back at once. That counts the servers' own datagrams too. By reading, claims and news that no note answers are repeated, and
strained links send pieces. The budget bounds the first, and neither feeds itself.
That was later listed as a breach of the budget, which it is not: the budget is 160,000 a second for each server. A sender cannot tell an overloaded judge from lost datagrams, against which the repeats are needed.

## On separate machines

Three servers of 4 cores, with round trips of 3 ms under load, and 41 readers. Eight regions are flooded at once, and a quarter lie. Every packet passed through a tunnel process, which we think took about a core on each server.
No verdict was wrong in any run. Clocks were set before each, and drifted by up to 6 ms between two.

| vantages | fault | budget | p50 / p99, ms | availability | each server | generator's lag, p99 |
|---|---|---|---|---|---|---|
| 100,000 | none | 128 | 99 / 116 | 99.4% | 0.5 to 0.8 cores, 211 MB | 5 ms |
| 100,000 | power cut, out for about 20 s | 128 | 98 / 126 | 99.6% | the same | 7 ms |
| 100,000 * | the same | 128 | 98 / 134 | 99.6% | the same | 2 ms |
| 100,000, the release | the same; the host of one generator lost up to half of its CPU | 128 | 114 / 474 | 99.4% | the same | 578 ms |
| 100,000, the release | power cut, out for over 8 s; that host replaced | 128 | 99 / 113 | 99.6% | the same | 5 ms |
| 400,000 | none | 32 | 123 / 199 | 99.7% | about 1 core, 820 MB | 8 ms |
| 400,000 * | none | 32 | 120 / 223 | 99.7% | the same | 21 ms |
| 1,000,000, with no liars, and two regions at once | none | 16 | 148 / 366 | 99.9% | about 1 core, 2 GB | 393 ms |

The memory is the peak, while the configuration is read; under half stays.

**The deadline breaks first,** somewhere between 100,000 and 400,000, while each server uses about a quarter of its cores. The budget keeps the datagrams near 60,000 a second for each server whatever the fleet, so a million neither
overloads them nor reads unknown. But a page's share falls, and a sender's burst with it. That is the likely cause, and we did not isolate it. At a million the generator was late too.

At 100,000, 65 ms are detection and about 8 the network. We take the other 25 for the two or three slots that eight alarms need, one behind the other: in a burst the first comes at about 87 ms, and the last at 100.
The rows with * tried another guess, that news waits behind a round over all judges, by interrupting a round each millisecond. It gained nothing, and was dropped.

# Runs on separate machines

One machine cannot lose unsynced writes, lose a SYN, or fill a link. So the drill's parts were run on separate virtual machines, in two rounds.
This is the second; [the first](#the-first-round) is at the end. No verdict was lost, changed, out of order or invented. Many runs broke the promises
of time and availability, and **the pause in repeats only partly cures the congestion collapse** that the first round found.

## Method

- AMD EPYC virtual machines with 2 to 4 cores, one server on each, TLS on, an MTU of 1,500, and 1 to 3 ms between any two unless more is stated.
  Commands are in [the drill's manual](../docs/drill.md#on-several-hosts), and scenarios in `scenarios/hosts/`. Each figure is from one run, and all but a trial of 15 s are here.
- Random faults ran on 9eb9ce1, and the rest on 5c327df. **The ledger's recovery changed after both**, in 0a73ab1 and 5e44f07, and that has met power cuts only [on one machine](five-members-and-power-cuts.md).
- We asked for up to 82 machines at once and got 53. Four requests were turned down.
- **All traffic passes through a tunnel process on each machine,** which uses one core at most. A server's host of 2 cores had almost no idle time at about
  130,000 datagrams a second, and the processors differed by up to a factor of 2.
- The clocks began up to 58 ms apart and drifted by up to 20 ppm. We stepped them to one host's and corrected their rates. After the runs that we checked,
  vantages and readers were within 1.6 ms.

## Random faults

`random-faults.toml`: 10,000 vantages, a quarter lying, about two floods a second, 420 s. Faults were drawn at random, one every 3 or 4 s, and some overlapped.

| | with a history | with loss |
|---|---|---|
| throughout | 500,000 verdicts stored | between servers: 15% loss, 5% duplicates, 10% reordered |
| power cuts of one server / of all three | 28 / 9 | 21 / 16 |
| partitions, two-way / one-way | 27 / 14 | 17 / 20 |
| pauses | 7 | 13 |
| machine destroyed and replaced | 1 | 0 |
| verdicts shown | 1,114 | 1,084 |
| **lost, changed, backwards or false** | **0** | **0** |
| availability | 75.4% | 78.3% |
| time to alarm, p50 / p99 / max | 99 ms / 3.6 s / 5.3 s | 103 ms / 22 s / 30 s |
| floods timed / begun under an open alarm | 550 / 292 | 544 / 298 |
| the judge's exit code | **1** | 0 |

In the first, one member's disk was capped at 5 to 8 MiB/s and wiped before a third of its restarts, so that a copy took seconds. It started empty 13 times,
and lost power 10 times while catching up. Any other fault then meant no quorum, which is why availability is so low. In the second, 480,000 messages came by
[the detour](full-links.md). Before the faults began and after they ended, with the loss alone, the slowest of 91 alarms took 249 ms.

The faults were real. A watcher on each server's host saw all 20 pauses, and found some of its own unsynced writes gone after 123 of its 130 starts.

**The exit code of 1** was for a clear shown 3.8 s after its epoch. By the logs, its epoch was when a member lost power while another was copying, and it was shown
the moment a quorum was back. That check is waived while a server is faulty, but `--outside-faults` never said that one was. It now does, which turns the check off for such runs.

**The wait of 30 s** was a cut between two members only, which we left standing for 35 s while both restarted. Each then waited for the other, though the third reached both.
That is a [stated limit](../docs/promises.md#what-is-not-promised), but we had pictured a dead member, not one broken link.

## The curve

`curve-*.toml`. A quarter lie, and every region is flooded for one second in five, which makes 1.8 datagrams of each report. The light scenario has no liars and a
quarter of the floods. Servers have 2 cores, except that * marks members with 4. The deadline is 168 ms. CPU is the server processes', for each report (20 a second from each vantage),
and leaves out the kernel's receive path. With fewer than 100 floods, p99 is the maximum.

| vantages | servers | vantage hosts | datagrams/s needed, each server | offered, times the need | p99 | availability | cores | µs a report | promises |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 3 | 4 | 118,000 | 1.0 | 94 ms | 99.99% | 0.67 | 3.4 | held |
| 10,000 | 6 | 4 | 59,000 | 1.0 | 85 ms | 99.99% | 0.89 | 4.5 | held |
| 30,000 | 3 | 10 | 353,000 | 10.5 | missed | 10% | 2.2 | | broken |
| 30,000 | 6 | 10 | 176,000 | 7.3 | 1.9 s | 52% | 3.2 | | broken |
| 30,000 | 9 | 5 | 118,000 | 1.2 | 153 ms | 99.99% | 2.3 | 3.8 | held |
| 30,000 | 9 | 10 | 118,000 | 4.1 | 212 ms | 92.7% | 3.3 | | broken |
| 30,000 | 12 | 10 | 88,000 | 1.0 | 102 ms | 99.99% | 2.5 | 4.1 | held |
| 30,000 | 18 | 10 | 59,000 | 1.0 | 95 ms | 99.99% | 2.8 | 4.7 | held |
| 100,000, light | 28 | 24 | 78,000 | 1.3 | 162 ms | 99.99% | 6.2 | 3.1 | held |
| 100,000 | 28 | 24 | 126,000 | 2.6 | 458 ms | 95.2% | 9.4 | 4.7 | broken |
| 100,000 | 32* | 20 | 110,000 | 1.7 | 155 ms | 98.6% | 9.2 | 4.6 | broken: 2 of 441 late |
| 100,000 in 640 cells | 32 | 20 | 110,000 | 1.0 | missed | 10% | 10.6 | | broken |
| 100,000 in 640 cells | 32* | 20 | 110,000 | 1.0 | 285 ms | 99.8% | 10.6 | 5.3 | broken: 164 of 446 late |

**The first bottleneck is getting packets into a server's host.** The tunnel took 4.5 to 6 µs a datagram, and the server 1.9 to 2.6. Every run with under 90,000 a
second for each server held. Placement makes it worse: with 64 cells on 32 servers, one took 35,000 and others 125,000.

### The pause is not a full cure

In the first round, 30,000 vantages on 9 servers and 5 hosts offered four times the need, and missed the deadline. That layout now held, and the last row above recovered from a
burst within 4 s. But 9 servers with 10 vantage hosts collapsed, and on 32 servers a few overloaded hosts kept the load at 1.5 to 2.2 times the need to the end.

In those runs the full hosts dropped a third to a half of their datagrams as late, and each sent 20,000 to 56,000 notes a second, against the usual 1,000 or so. Notes leave through the same
tunnel. We infer that they, and a long queue, keep a host that is barely big enough from hearing single copies in the pause. We did not test that, and the model in
[repetition](repetition.md#repeats-that-fed-their-own-loss) has no such shared cost. ([It was later confirmed](overload.md) on one machine.) Three servers cannot carry 30,000 either way, but they now did worse: 10%, against 52% on larger hosts before.

### Members with no spare CPU lose the quorum

With 640 cells and members of 2 cores, the quorum went at 4.5 s and never came back. The links stayed up, the members' memory tripled, and their sockets dropped up to half of the reports.
**The judge counted 15 false alarms**, since it knew of no outage. With `--outside-faults` it counts none: each was decided during a flood, and shown many seconds late.
With the members on 4 cores, and the same 2-core hosts as plain judges, there was no such outage. So we put it down to members that had no CPU left. A member
does not shed reports to save the ledger, and judges as many cells as any server. ([The cause was a backlog of findings](overload.md#a-member-with-no-spare-cpu).)

### What would limit a million

These are projections. A million such vantages send 35 million datagrams a second, or 47 Gbit/s with Ethernet's framing.

1. **Packets into each host.** At the 90,000 a second that were safe here, that is 390 servers, and a cluster has 256 at most. Real network cards should carry far more; we did not measure them.
2. **Reading reports** took 1.5 to 1.7 µs a datagram in the runs that held, so about 60 cores. It divides among servers.
3. **Findings go to every server,** and one thread on each handles them. It took 0.03 of a core with 8 cells and 3 servers, 0.07 with 64 and 32, and 0.13 with 640 and 32,
   or up to 0.27 on a member. A million's 640 cells would fit on 32 servers, if each could take 1.1 million datagrams a second. More than 32 are untried.

## The carrier

10,000 vantages, a quarter lying. The three servers and the readers are in four of 8 sites, and a round trip from a server's site to any other takes 20 ms, so the deadline is 240 ms.
**No run with every vantage in its own process held,** where all did in the first round. A thousand such processes took about 1.3 cores. Once they repeated, a host of 3 or 4 cores
was full, its tunnel starved, and it lost 95% of its datagrams, which kept them repeating. We could get no more hosts, so we changed the layout, and then grouped the vantages.

| run | layout | floods timed | p50 | max | availability | promises |
|---|---|---|---|---|---|---|
| a server loses power as all regions are hit, nine times (three with no reset) | a process each; 8 hosts; servers of 2 cores | 65 | 216 ms | 1.0 s | 91.5% | broken; one host full |
| | a process each; 12 hosts; servers of 4 cores | 60 | 126 ms | 170 ms | 94.0% | broken; one host full, and its two regions' alarms stayed open |
| | the same, 250 to a process | 72 | 123 ms | 898 ms | 99.65% | broken: 3 late |
| r3's link is capped at 150 Mbit/s, and 450 more are sent to it | a process each; 8 hosts | 68 | 152 ms | 761 ms | 83.4% | broken; two hosts full |
| | a process each; 11 hosts | 80 | 120 ms | 492 ms | 94.0% | broken; r3's host full |
| capped at 30 Mbit/s, with 500 more each way | r3 in 5 processes, the other 8,750 in one each | 88 | 123 ms | 237 ms | 99.99% | **held** |

The filler was 50 s of UDP between two of our own hosts. In the last row it lost 94 to 98%, behind about 40 ms of queue, and r3's ten alarms meanwhile took 204 to 237 ms.
In the two rows above it, r3's host could send only a fifth of its filler.

**The third row has no excuse in the generator,** whose lag was 9 ms at most. Eight power cuts passed. At the other, one with no reset, the two servers left had to take the onset of eight floods,
and repeats then ran at 2 to 6 times the load for 9 s before they ended. We did not meter the servers' hosts in that run.

Two more runs were void by our mistakes: two hosts started their vantages too late (73% available), and a leftover step stopped the servers (0%).

**Whether larger hosts would hold is still open.** We meant to repeat both scenarios on e8d5cec, with a process for each vantage, eight vantage hosts of 8 cores and servers of 4,
and then to cut the power of a ledger of five members. Our request for those 12 machines was turned down, and so was a later one for six small ones, so none of it ran.

## The first round

Commits up to 68b3e63, on up to 31 machines of 2 to 8 cores.

- **Random faults.** Three runs had 356 faults, and none of 4,255 verdicts was wrong. **A control failed, as it should:** with `fsync` made a no-op, one total power cut gave 35,513 breaches.
- **A healed cut was noticed late.** A dial that began during the cut had lost its SYN, and waited out its second. The local drill cannot show this, since its proxies accept and hold.
  With attempts 100 ms apart, a link was back after 0.02 s at the median and 0.18 s at most, not 0.44 and 0.90, over 138 heals.
- **The carrier held,** with a process for each vantage: 172 ms at most through power cuts, and 188 and 238 ms behind full links of 150 and 30 Mbit/s.
- **Repeats kept a full link full.** We had taken them to be harmless because they are bounded. 30,000 vantages on 9 servers offered 4.6 million datagrams a second, with a p99 of 264 ms;
  built never to repeat, they offered 1.15 million, with 107 ms. The light 100,000 on 15 servers were 14% available, and 98.4% without repeats. That led to [the pause](repetition.md#repeats-that-fed-their-own-loss).

### Links that the reports fill

Between the rounds we tried the pause on one busy machine, in network namespaces with `tc tbf`: 800 vantages, links of 85% of their load, and 100 ms of queue. *Before* is 94ceb6c and *after* is eac8619.

| what is capped | datagrams/s sent, before / after | p99 | availability |
|---|---|---|---|
| the vantages' shared link | 296,000 / 38,000 | 237 / 215 ms | 99.90 / 99.92% |
| each server's link, for UDP only | 256,000 / 37,000 | 275 / 254 ms | 99.86 / 99.88% |
| each server's link, for all traffic | 267,000 / 32,000 | missed / 36 s | 6 / 18% |

From this we called the collapse cured, too soon. The last row showed that reports can starve the links between servers, which [the detour](full-links.md) fixed.
On a link that a flood filled, alarms came as fast with the pause as without. Behind a queue that counts packets, with over 97% lost, neither build carried the region.

## Running the checks on several machines

The black-box check plays random faults and changes of members on eight machines: five for servers, two for collectors, and one with four cores for the routers and
clients. Their clocks must agree to within 20 ms. It takes ten minutes.

```sh
python3 -m lab.blackbox.hosts prepare run --servers 192.0.2.{1..5} --collectors 192.0.2.{8,9} --clients 192.0.2.10
T=$(( $(date +%s%3N) + 60000 ))    # copy run/ and this to every machine; run/ holds secrets

python3 -m lab.blackbox.hosts machine run --t0-ms $T --host 192.0.2.1 --data /var/tmp/disk --out logs    # on each of the seven
python3 -m lab.blackbox.hosts record run --t0-ms $T --host 192.0.2.10

python3 -m lab.blackbox.hosts gather run gathered/    # with every machine's logs/ under gathered/
python3 -m lab.blackbox run
```

The machines kill, pause, wipe and roll back their own daemons by a timetable, and the members change every 54 s. Cut power and the network yourself, at any
time in the first 540 s. After a power cut, run the machine's command again; `--out` must survive it. Deadlines bind only after those 540 s.

# Runs on separate machines

One machine cannot lose unsynced writes, lose a SYN, or fill a link. So the drill's parts were run on
separate virtual machines. No run but the control showed a wrong verdict. They found two faults: slow relinking, which is
fixed, and **a congestion collapse caused by repeats, which was not** when these figures were taken.
Its fix was tried only [on one machine](#the-fix-on-capped-links-of-one-machine), and **no run on separate machines is later than 68b3e63.**

## Method

- AMD EPYC virtual machines with 2 to 8 cores, one server on each, TLS on, an MTU of 1,500, and about 2 ms
  between any two unless more is stated. Commands are in [the drill's manual](../docs/drill.md#on-several-hosts),
  and scenarios in `scenarios/hosts/`. Each figure is from one run.
- **All traffic passes through a tunnel process on each machine.** It never used more than one core, and
  carried 170,000 to 280,000 datagrams a second inwards. Speeds vary between machines and between runs.
- The clocks began up to 24 ms apart (32 on a replaced machine) and drifted by up to 34 ppm, which would have
  swamped a time to alarm. We stepped them to one host's and corrected their rates. Measured after the runs,
  vantages and readers were within 1.8 ms in the long runs and 0.4 ms in the carrier's power cuts.
- Verdicts are judged by `drill-part judge`, from what the 41 readers recorded.

## Random faults

`random-faults.toml`: 10,000 vantages, a quarter lying, about two floods a second, 420 s. Faults were drawn at
random, one every 3 s or so, and some overlapped.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| commit | d0066fa | af76b4f | 68b3e63 |
| round trip | 2 ms | 20 ms | 2 ms |
| for part of the run | syncs of 100 ms | syncs of 30 ms; then 2% loss, 2% duplicates, 5% reordered | |
| power cuts of one server | 26 | 18 | 22 |
| power cuts of all three | 19 | 26 | 17 |
| partitions, two-way / one-way | 31 / 25 | 29 / 35 | 20 / 21 |
| pauses | 30 | 21 | 14 |
| machine destroyed, and replaced with an empty disk | 1 | 1 | 0 |
| **faults** | **132** | **130** | **94** |
| verdicts shown | 1,494 | 1,386 | 1,375 |
| **lost, changed, backwards or false** | **0** | **0** | **0** |
| availability | 94.9% | 86.1% | 90.6% |
| time to alarm, p50 / p99 | 76 / 1,994 ms | 126 / 3,695 ms | 171 / 2,019 ms |
| floods with no alarm | 4 of 727 | 0 of 657 | 1 of 628 |

The faults were real:

- The servers' logs show 252 restarts, as the power cuts require. A separate watcher on each server's host saw
  all 65 pauses. Partitions are counted from the injector's schedule, less four that repeated one in force;
  the watchers logged the silences.
- The watcher kept writing to a file without syncing. In runs 1 and 2 every restart found some of it gone.
- **A control fails.** With `fsync` turned into a no-op by a preloaded library, one total power cut gave
  verdicts in two forms and readers that went backwards: 35,513 breaches.

Every flood with no alarm lasted 0.5 s and began at a total power cut. In run 1, outside the slow disks, every
late alarm fell in a time with no quorum. With slow disks an alarm mostly took two to four syncs. The longest
wait of run 2, 8.4 s, was a member restarting while another was cut off, a stated limit. Under 2% loss, alarms that
met one server's fault took up to 560 ms; we infer TCP's 200 ms retransmission timer. Run 3's median is the collapse below:
its vantages shared two hosts, and sent 2.4 million datagrams a second in place of 0.4.

### Found and fixed: a healed cut was noticed late

In run 2, alarms came up to 1.1 s after a partition had healed. A dial that began during the cut had lost
its SYN, and waited out its second. The local drill cannot show this, since its proxies accept and hold.
Attempts now overlap, 100 ms apart. Run 3 had an idle cluster of the older build (9daed96) on the same hosts:

| from the heal until the link is up, 138 times | p50 | p90 | max |
|---|---|---|---|
| before | 0.44 s | 0.77 s | 0.90 s |
| after | 0.02 s | 0.08 s | 0.18 s |

## The carrier

Commit ca8239d. 10,000 vantages, **each its own process**, a quarter lying, one region in each of 8 sites. The
servers are in three of the sites and the readers in a fourth. A round trip from a server's site to any other takes 20 ms, so the
deadline is 240 ms. The processes took 13 cores, with a lag of 2 to 3 ms at p99 (17 cores and 9 ms in the last row).

| run | floods | p50 | max | availability |
|---|---|---|---|---|
| a server loses power as all 8 regions are hit, nine times (three with no reset) | 72 | 124 ms | 172 ms | 99.97% |
| r3's link is capped at 150 Mbit/s and offered 450 more each way: all regions | 88 | 114 ms | 188 ms | 99.97% |
| r3 alone, while it is full | 9 | 170 ms | 188 ms | |
| the cap is 30 Mbit/s, with 500 more: all regions | 88 | 114 ms | 238 ms | 99.96% |
| r3 alone, while it is full | 9 | 230 ms | 238 ms | |

The filler was 50 s of UDP between two of our own hosts. It lost 67-81% on the first link and 95-99% on the second,
behind a queue of about 50 ms. All promises held, the last with 2 ms to spare. On that link r3 offered 580,000
datagrams a second, 13 times its usual rate.

## The curve

Commit 68b3e63, `curve-*.toml`. A quarter lie, and every region is flooded for one second in five, which makes 1.9
datagrams of each report. CPU is the server processes', for each report (20 a second from each vantage). It leaves
out the kernel's receive path, which runs in the tunnel. With fewer than 100 floods, p99 is the maximum.

| vantages | servers | vantage hosts | datagrams/s needed, each server | p99 | availability | cores | us a report | tunnel cores, servers' side |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 3 | 2 | 127,000 | 90 ms | 99.97% | 0.83 | 4.2 | 1.8 |
| 10,000 | 6 | 2 | 64,000 | 82 ms | 99.97% | 1.05 | 5.3 | 2.1 |
| 30,000 | 3 | 6 | 382,000 | missed | 52% | 2.06 | | 3.0, all full |
| 30,000 | 6 | 4 | 191,000 | 316 ms | 98.3% | 4.19 | | 5.2 |
| 30,000 | 6 | 15 | 191,000 | missed | 19% | 3.48 | | 5.9, all full |
| 30,000 | 9 | 5 | 127,000 | 264 ms | 99.8% | 4.02 | | 6.9 |
| 30,000 | 12 | 12 | 96,000 | 93 ms | 99.94% | 3.22 | 5.4 | 7.0 |
| 100,000 | 12 | 12 | 318,000 | missed | 45% | 8.98 | | 12.0, all full |
| 100,000, light | 15 | 15 | 150,000 | missed | 14% | 12.0 | | 14.8, all full |

**There is no good figure for 100,000 vantages with the shipped code.** At the load for each machine that worked for
30,000 it would take about 80 machines, and we could get 31. The light scenario has no liars and a quarter of the floods.
The generator took 13 to 18 us a report and its tunnels 5 to 8, on other machines.

**The first bottleneck is the tunnel,** not the server: 4.7 to 6 us a datagram against the server's 2.2 to 2.8. In every
failed run the tunnels were full at one end, while no server used a whole core or dropped a datagram at its sockets.

### Found, and fixed only after these runs: repeats keep a full link full

A judge that misses reports asks for [repeats](repetition.md), up to 30 times a calm vantage's rate. It holds back only
when its own sockets overflow. If the reports themselves fill a link for a moment, as the burst at a flood's onset
can, the repeats keep it full for the rest of the run. We had taken repeats to be harmless because they are bounded. The
same runs with vantages built never to repeat (`COPIES[0]` in `pace.rs`) show the cause:

| run | repeats | datagrams/s offered | p99 | availability |
|---|---|---|---|---|
| 30,000 on 9 servers | as shipped | 4.6 million | 264 ms | 99.8% |
| | none | 1.15 million | 107 ms | 99.94% |
| 30,000 on 3 servers, which cannot carry it | as shipped | 5.8 million | missed | 52% |
| | none | 1.15 million | missed | 66% |
| 100,000, light, on 15 servers | as shipped | 15.1 million | missed | 14% |
| | none | 2.3 million | 120 ms | 98.4% |
| the same in 640 cells | as shipped | 14.2 million | 659 ms, of only 16 timed | 8% |
| | none | 2.3 million | 115 ms | 94.3% |

Without repeats, 100,000 cost the servers 7.8 cores, or 3.9 us a report. Those two runs still broke "readers are
served": the slowest tunnels were full, and a fifth of the datagrams came too late.

The collapse fails to unknown, to late or missed alarms, and to alarms that stay open. Repeats cannot simply go: they are what carries
a region through a link that a flood has filled. Hosts of 5,000 vantages, at about half their tunnel's capacity, held in two runs and
collapsed in a third. All vantages now pause their repeats together, and
a judge that hears single copies then asks for no more. [That fix](repetition.md#repeats-that-fed-their-own-loss) was measured in virtual time and in the next section; the figures above are from before it.

### What would limit a million

These are projections. A million such vantages send 38 million datagrams a second, or 40 Gbit/s.

1. **Packets into each server's host, and the collapse above.** At the 100,000 to 130,000 a second that were safe here, that is 300 to
   400 servers. Real network cards should carry far more; we did not measure them.
2. **Reading reports** took 1.7 to 1.9 us a datagram at every size that held, so about 70 cores. It divides among servers.
3. **Findings go to every server,** and one thread on each handles them. That thread took 0.04 of a core with 8 cells
   and 3 servers, 0.08 with 64 and 15, and 0.13 with 640 and 15 (the last two without repeats). A million's 640 cells would fit, but
   its links to hundreds of peers may not. Nothing above 15 servers was tried.

## The fix, on capped links of one machine

We meant to repeat the random faults, the collapse and the carrier on the final code, but two requests for separate virtual machines
(nine, then six) were turned down. So real power loss is untested since 68b3e63, and the ledger has changed since. For the rest we put each part in a network namespace, joined
them through routers, and capped links with `tc tbf`. The queues are the kernel's, with no other delay, so the deadline was 168 ms.
*Before* is 94ceb6c and *after* is eac8619. Each figure is from one run, at a load average of 40 to 80 from other work.

### Links that the reports fill

`curve-10k.toml` cut to 800 vantages, which need 30,000 datagrams a second, or 35 Mbit/s. The caps add up to 30 Mbit/s, with 100 ms of queue.

| what is capped | build | datagrams/s sent | p99 | availability |
|---|---|---|---|---|
| the vantages' shared link | before | 296,000 | 237 ms | 99.90% |
| | after | 38,000 | 215 ms | 99.92% |
| each server's link, for UDP only | before | 256,000 | 275 ms | 99.86% |
| | after | 37,000 | 254 ms | 99.88% |
| each server's link, for all traffic | before | 267,000 | missed | 6% |
| | after | 32,000 | 36 s | **18%** |

**The collapse is cured:** after the first 6 s, traffic was back at its usual rate. Such a link is still too small, so its queue stays
full, and nearly every alarm missed the deadline with either build.

**Found, and [fixed later](full-links.md): reports can starve the links between servers.** In the last two rows TCP shared the full queue, and the servers
kept losing one another. The middle rows differ only in letting TCP pass. We had blamed the repeats alone for the curve's
lost availability; this may have had a part. The audit counted six false alarms in the last row, since it knew of no outage. With `--outside-faults` it
counts none: each was decided during a flood and shown late. Three clears were shown about 3 s late, which is a breach either way.

We could not set off the collapse on a link that was big enough on average. Five runs of the older build, with 800 or 2,400 vantages, caps of 1.1 to 1.2
times the load and queues of 10 to 200 ms, kept their usual rate. **So the case that failed at 30,000, a burst on a link that is otherwise enough, is
shown fixed only in virtual time.**

### A link that a flood fills

Two regions of 1,250, a quarter lying, eight floods each. One region's link is capped, with about 50 ms of queue, and filled both ways for
40 s by our own UDP. Times are that region's, and availability is that of both.

| cap; filler offered upwards, in Mbit/s | build | datagrams/s sent, with the filler's | floods timed | max | availability | generator's worst lag |
|---|---|---|---|---|---|---|
| 150; 252 | before | 128,000 | 8 | 148 ms | 99.94% | 0.1 s |
| 150; 308 | after | 78,000 | 8 | 147 ms | 99.95% | 0.1 s |
| 30; 181 | before | 571,000 | 8 | 199 ms | 99.87% | 0.6 s |
| 30; 181 | after | 279,000 | 8 | 188 ms | 95.0% | 1.4 s |
| 30; 150 | before | 571,000 | 8 | 194 ms | 99.13% | 1.2 s |
| 30; 138 | after | 243,000 | 8 | 195 ms | 99.47% | 0.9 s |
| 30; 100, with a queue of 104 packets | before | 582,000 | 1 | 402 ms | 70% | 0.4 s |
| the same | after | 506,000 | 2 | 294 ms | 77% | 0.2 s |

Alarms get through as fast as before, with fewer repeats. Only the first pair kept every promise; at 30 Mbit/s both builds missed
deadlines. The busy machine stalled the generator, which probably explains the 95.0%. We ran that pair again with a lighter filler and did not see it,
but that does not clear the fix. A queue that counts packets, not bytes, gives small reports no advantage: over 97% were lost, and neither build
carried the region. Its untimed floods began while an alarm was still open. Three earlier runs of the older build are left out, because their generator lagged by 0.4 to 9 s at p99.

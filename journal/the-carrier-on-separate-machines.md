# The carrier on separate machines

## The question

Does a large new flood reach its zone's slowest reader in 160 ms at p99, a router in 250 ms, and every reader in 1 s, with no wrong answer, when all of this holds at once?

- three zones and two hubs, 80 to 220 ms apart, with 10 ms inside each zone;
- 10,000 unequal routers, a million prefixes, 40 readers, and a campaign on 10,000 victims;
- a server's and a collector's loss of power, then 2% loss, then a continent cut off with orders on both sides.

One machine of 32 cores cannot answer it. The routers alone take 9 cores or more, the collectors as many again in a campaign, and the links that `lab/blackbox/sites.py` delays carry too few packets for the exports. It also cannot lose unsynced writes, or a connection without a reset.

`lab/blackbox/carrier` plays it. Each of nine sites has a server, a host with two collectors, and a host with a region's routers and four readers. Each zone has a controller, and there are two hubs: 32 machines. Fewer would put a region's two collectors, or a collector and its routers, under one power switch.

## Method

AMD EPYC virtual machines, whose speeds differ by up to a factor of 2, with an MTU of 1,500. All traffic passes through a tunnel process on each machine, which uses one core at most. Servers, hubs and controllers had 2 cores. The hosts of collectors and routers had 4 in the first run and 6 in the second. Clocks were stepped to one host's, and compared with it every 2 s.

The campaign is 10,008 SYN floods of 88 kpps, each through 10 routers, from 20 to 200 s. A victim gives 6 to 60 samples a second. The 927 timed floods have 10 to 20 Gbit/s of small packets for 1.5 s, through 22 to 1,112 routers. One router of each cell hides them, and f is 1. In each zone a server and a collectors' host lose power at about 67 s, for 28 s. Every machine loses 2% of its packets from 125 to 155 s, and `us` is cut off from 160 to 192 s.

## The answer is no, in two runs that both had flaws

| ms at p50 / p99 | the zone's slowest reader | the router | every reader |
|---|---|---|---|
| target, p99 | 160 | 250 | 1,000 |
| Run 1 (c097fc52, no LTO), before the campaign | 116 / 182 | 121 / 164 | 227 / 305 |
| Run 1, in the campaign, before any fault | 126 / 251 | 129 / 253 | 250 / 363 |
| Run 1, 2% loss | 126 / 235 | 127 / 238 | 322 / 511 |
| Run 1, in the cut | 120 / 226 | 123 / 231 | 211 / 388 |
| **Run 2 (9e0f9507), all 926 floods** | **144 / 544** | **133 / 389** | **300 / 2,706** |
| Run 2, the 514 of the five regions whose generator kept time | 134 / 295 | 126 / 275 | 271 / 2,747 |

In both runs all 40 readers got every verdict once, in order and in one form. None read clear in the campaign, and all three routers held just the ordered routes at the end. In run 2, no zone's reader saw unknown while a server and a collector were without power. A collector took up to 1.2 cores and 0.8 GB, a server 0.8 cores and 0.45 GB, and a hub 0.6 cores and 0.65 GB.

**Run 1's flaw was the harness's.** Each site sent its second copy to a collector that did not know its routers, so the loss of power blinded three regions. They read unknown, and 42 floods went unheard. Its orders also came a second before the cut.

**Run 2's flaw was its machines.** The generator of three regions was 45 to 710 ms late at p99, and that of a fourth 28 ms, against 6 to 14 elsewhere. One of those regions' collectors missed a fifth of its samples, which its socket did not report as drops. That lag counts in the times above. One timed flood drew a campaign's victim, and is left out.

## What it found

1. **130 alarms with no victim, after a server returned** (run 1). [The cause](a-judge-that-returns-in-a-campaign.md) is cured, and run 2 had none.
2. **Distant readers wait 2 to 4.5 s** when the campaign begins and when the cut heals. In run 1 the hubs had such a flood 0.3 to 1.1 s after the campaign's onset, and the readers 160 ms from a hub up to 2.1 s later. A stream is in order, and 10,000 attacks are megabytes of JSON. The guess is TCP's slow start on the long link, which compression would shorten. Nothing has been tried. In run 2, a wait of 2.8 s also came in mid-cut, a second before the orders.
3. **11 of the campaign's floods were never recorded** in run 2, and none was lost in run 1. They gave 9 to 18 samples a second for three minutes, and ten were in one region whose generator kept time. A regression was suspected, but [they were under the floor](what-a-campaign-lost.md) without their loudest router.
4. **Five of the campaign's attacks were ended in mid-flood and begun again** in run 2. Four were in the regions that lost samples. [A cause](what-a-campaign-lost.md#thin-floods-through-coarse-routers-were-ended-in-mid-flood) has since been found in virtual time, and cured.
5. **The median leaves no room.** A calm flood takes 115 ms here, against 85 on loopback, and four hops of 5 to 10 ms explain most of that. The p99 of 160 ms was missed even before the campaign. The generator's own lag, of 40 to 150 ms at worst on the better hosts, has not been told apart from the product's.

Not measured: how the samples that are served grow with collectors and zones.

## The second question

Do [compressed streams](distant-readers-in-a-campaign.md) and [the campaign's fixes](what-a-campaign-lost.md) meet the targets on the same 32 machines? And does [the overload's fix](an-overload-that-fed-itself.md) hold there? The routers' hosts get 8 cores, so that their lag counts for less.

**They do not meet the targets, but all three figures are better, and no answer was wrong.** This is one run, of 743dceeb with LTO and seed 3. The faults came at 65, 124 and 159 s, and the generators' lag was not told apart.

| ms at p50 / p99 | floods | the zone's slowest reader | the router | every reader |
|---|---|---|---|---|
| before the campaign | 94 | 119 / 155 | 119 / 148 | 227 / 294 |
| its first 5 s | 23 | 144 / 259 | 144 / 242 | 656 / **1,882** |
| before any fault | 187 | 119 / 192 | 122 / 189 | 236 / 313 |
| the loss of power, and the return | 163 | 127 / 342 | 131 / 354 | 256 / 436 |
| 2% loss | 163 | 132 / 355 | 132 / 429 | 247 / 422 |
| the cut | 149 | 126 / 299 | 127 / 317 | 202 / 318 |
| the 9 s after it heals | 36 | 127 / 212 | 127 / 205 | 272 / **2,162** |
| **all** | 927 | **124 / 293** | **126 / 343** | **236 / 1,445** |

- No zone's reader ever saw unknown. No attack was ended in mid-flood or recorded twice, and no innocent address was named.
- The judge reports three floods as never recorded. Two of the campaign's have 13 and 17 kpps beyond their loudest router, which is under the floor. The third is a timed flood that drew a campaign's victim, whose attack was open. It counts as infinite above.
- The campaign's own victims were in their zones' readers after 0.7 s at the median, and 2.3 s at p99.
- A collector took up to 0.9 cores and 0.9 GB, a server 0.8 cores and 0.46 GB, and a hub 0.7 cores and 0.7 GB.
- In namespaces, compression had brought the campaign's onset under 0.9 s. Here it is 1.9 s. A hub of two cores then also takes three zones' verdicts through the tunnel, but nothing shows that to be the cause.
- The tail inside a zone is not traced. It is 155 ms in calm, so the target leaves 5 ms for a campaign and a failure.

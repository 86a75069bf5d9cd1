# What reading a sample costs

The aim was a whole collector at a quarter of FastNetMon's CPU, on 400 routers that send 200,000 sFlow samples a second over loopback. **It was missed, and the roofline says that it cannot be met on this machine.**

All figures are from a 32-core AMD EPYC VM at a load of 50 to 120, where one binary's cost moved by a factor of two from minute to minute. So versions ran at the same time on the same cores, and only figures in one row or one table compare.

## The roofline

| ns a sample | |
|---|---|
| FastNetMon 1.2.4, two runs | 1,640, 1,740 |
| A quarter of that | 410 to 435 |
| A spike that receives, and decodes IPv4 with no checks, in the same two minutes | 205, 237 |

One profile of the spike beside a collector whose tracker had nothing to count:

| ns a sample | spike | collector |
|---|---|---|
| `recvmmsg`. The collector has eight sockets, and asks for the kernel's stamps | 183 | 219 |
| Sleeping, and waking the weigher | 11 | 17 |
| Sending 360 link pages a second | | 31 |
| Headers and samples | 42 | 39 |
| Numbers, clocks, pools and hidden caps | | 82 |
| Classes, prefixes, thinning, the links' counts and the profiles' tap | | 59 |
| Link scores | | 52 |
| Fetching routers' state ahead; finding the router; `nix` | | 32 |
| Ticks and pages | | 23 |
| The reading thread | 242 | 587 |
| All other threads | | 65 |

System calls and idle threads take 330 where the spike takes 242 in all. With the spike's own decoding and a tracker of 100, that is over the quarter before a single check is made.

The rest is mostly memory. The thread sleeps for 9 ms, and then reads 260 datagrams from nearly as many routers, whose state is by then in no cache. One miss for each datagram costs about 20 ns a sample, and one line that is fetched ahead 0.7. The same code in a loop that never sleeps takes 100 to 150 ns, not 260.

## What each change gained

Recorded datagrams were played through a collector in virtual time, with 8 MB of other memory touched between sweeps. All its pages were hashed, both for a whole cell and for one that it relays, where they hold every kept sample with its time. **After each change, the hashes were those of the code before,** for IPv4 sFlow, mixed sFlow and IPFIX. Classes and axes were also held against the old code on 407 million made-up samples.

| change | ns a sample, in that loop |
|---|---|
| A trie for the prefix list, with 32 prefixes | 147 to 138 |
| The same with a million, of which 300,000 are /26 to /32 under the traffic | 830 and 1,320 to 210 and 305 |
| Fingerprints filed eight at a time, and no lock to fetch a router ahead | 138 to 129 |
| Classes by tables, once a sample; thinning with no branch; common frames at a fixed length | 159 to 143, and 241 to 208. Mispredicted branches fell from 3.9 a sample to 2.6 |
| The intake's trie ignores lengths, and a large trie is walked in step | A million prefixes: 751 to 385, beside 347 for 32. With no prefix around them, 518 |
| A third of a link fetched, a quick tick for one sender, no `epoll_wait` while all sockets are busy | **Nothing** on real processes. See below |

On real processes with an idle tracker, the reading thread went from 531, 657, 472 and 426 ns to 451, 613, 418 and 368 with the first three of these. That is 12%.

The tracker looks its own quarter of the samples up again, with lengths and one at a time. So a million prefixes still cost it some 40 ns a sample (*inferred* from the intake's 180 before its cure).

Baselines are left with three judges in pieces of 1,280 bytes, and each answer woke a thread: 419 wake-ups a second and 129 ns a sample over the 15 s around one deposit. A round's answers are now read together.

## Wrong guesses, and what failed

- **That instructions were the cost.** They only fell from 1,400 a sample to 1,220, and the first profiles were of a build without inlining across crates, which tripled some stages.
- **That fetching less of a link would help at once.** The compiler read a field beyond that part on every delivery, for a select whose other arm a calm link always takes. That one miss cost 22 ns, and the profiles' gauge another 17.
- **That arithmetic on booleans makes no branch.** The compiler turned four comparisons of a port into a search, and an index into two floats into a jump. Only tables held.
- **Huge pages** for the whole heap gained 7 and 13% of the reading thread, for 15 MB. A first trial showed nothing because no allocation was large enough for glibc to ask for them. They need another allocator for every role, which [lost before](a-tracker-short-of-time.md). Not taken.
- **A profiler at 25,000 samples a second** tripled the cost, since each interrupt leaves the VM. Use 2,000.

Not tried: weighing calm turns on the reading thread, which would save about 35 ns but let a storm's first turn hold up the sockets.

## Memory

One collector with 2,500 routers and 567,000 samples a second, at its peak of 570 MB in the first 106 s, by heaptrack and before the tracker's own changes of 0.8.0:

| | MB |
|---|---|
| The tracker's keys | 350 |
| A snapshot of its baselines while it is saved, and its encoded form | 84 |
| Datagrams' fingerprints, for two minutes | 50 |
| The profiles' past | 25 |
| Buffers for receiving, mostly never touched | 25 |
| Decoders and links | 10 |
| Streams, and the rest | 26 |

## Overload

One cell of 1,250 routers, from a start with no baselines, and before the tracker's own changes. The limits were a loss of 0.1% and a name within 160 ms. **No run met them.** Each is a single run, beside builds that filled the machine.

| load, and the collector's cores | code | lost at the sockets | slowest name, ms |
|---|---|---|---|
| 3 million sFlow samples a second, 3 | The changes above, but for the last to the trie | 0.4% | 232 |
| 6 million, 6 | With thinning at crowded sockets | 49%, on under 3 cores for long stretches | 216 |
| 12 million IPFIX records, 6 | The same | 20%, **and one innocent /24 was named** | 3,853 |
| 6 million sFlow samples, 6 | With the cures of 2 and 3 below | 2.0%, on 4.2 cores | 161 |
| 7 million IPFIX records, 2 | With no thinning | 38% | 473 |
| The same, at the same time | With thinning, 2 and 3 | 12% | 514 |

In the second row the senders ran up to 169 ms late, so the VM's host was probably taking cores away. In the fourth it took none. The two do not show what the cures gained.

1. **Thinning.** While a socket is half full and its datagrams have waited 10 ms, a router that sends over 100 datagrams a second has one in three decoded. Receiving still costs 200 ns, so this cannot even double what a core takes in.
2. **Only where the weights are known.** IPFIX makes up for a loss only after eight datagrams in a row have been numbered exactly, and thinning kept that from ever happening. Such a router is now left whole. That is the suspected cause of the third row's slow names and its innocent block, but plain loss was not ruled out.
3. **No reader waits for one that has lost its core.** A tick took every reader's lock, a note did too, and a page took every router's while it held the cell's. Now a tick gives up after 1 ms, for up to 100 ms, and a page repeats what a busy decoder last said.
4. **The first reader slept too long.** It judged how fast the sockets fill by its own datagrams alone, so beside busy helpers it could sleep 9 ms of the 30 that a socket holds. This fits the steady 2% of the fourth row. The one run with its cure was void.

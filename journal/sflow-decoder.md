# Decoding sFlow, and counting in constant memory

The aim was 5 million samples a second on one core, with spoofed sources. That is 200 ns a sample, and it has to
cover the kernel too. All figures are from a 32-core AMD EPYC VM that other work kept at a load of 25 to 60, so they
wander by a third from run to run.

## A library, or our own

Both decoders fed the same header reader and the same meter, from memory, and gave the same totals. Nanoseconds a
sample, the range of three runs:

| input | flowparser-sflow 0.3 | with the meter | ours | with the meter |
|---|---|---|---|---|
| 7 samples a datagram, one record each, random addresses (`sflow_load`) | 105-168 | 161-235 | 58-68 | 104-129 |
| a router's datagram, 5 samples with 2 to 4 records each | 174-198 | 200-214 | 62-77 | 84-105 |

The library copies each header into a `Vec` and decodes every gateway and router record, none of which we need. It uses
the whole budget before the first system call, and a profile of the daemon shows the kernel taking about 45% with our
decoder. So we wrote one: under 200 lines, with no allocation. It also keeps the good samples of a datagram that has
one bad sample. sflow-parser was not tried: it is said to allocate up to 100 MB on a claimed length (not measured here).

The daemon, offered 5 million such samples a second over loopback, read 4.6 to 4.9 million at 86 to 95% of a core, and made up for the
rest from the sequence numbers. That is about 190 ns a sample: on the aim, with no room to spare. Staggering the receive buffers, in case
their 64 KiB stride made them share cache sets, changed nothing that we could measure.

Libraries kept the rest: etherparse for IP and its extension headers, pcap-file for files. We walk the link headers
ourselves because etherparse has no MPLS, and read the port and the flags by offset because a TCP header that is cut off
in its options still has them.

Five captures from real exporters, from Akvorado's test data, give the same packets, bytes and protocols as tshark's
values for them (those were supplied, not computed here). Their licence keeps them out of this repository.

## The meter

Sources go into a HyperLogLog of 1,024 registers. A bitmap of that size would be nearly full after 50,000 sources, which is one
slot at the target rate. Destinations go into three set-associative tables of 128 entries, for /24, /20 and /16. A miss
wears down only the weakest entry of its set, so a busy prefix is counted exactly and a count is never too high; Space-Saving
overestimates, which is the wrong side for evidence that steers scrubbing. The price: a prefix that turns up late needs half
of its set's misses to get in, or about 3% of the packets. The hash is seeded at random, so collisions cannot be chosen.

## Capture

A plain packet socket with `recvmmsg` was chosen over libpcap, which would be a C dependency and whose ring is what makes
pmacct's lumps (see [lumpy-exporters.md](lumpy-exporters.md)). It reads about 600,000 packets a second, and beyond that
it works as a sampler: the kernel's count of drops scales what was read. A mapped ring was not built.

## Idle cost

A wake-up costs 50 to 100 us of CPU on this VM, so idle cost is the number of wake-ups and nothing else.

| version | capture, idle link | sFlow, 30 datagrams/s | sFlow, 1,000 datagrams/s |
|---|---|---|---|
| wake at every slot (capture), and to close every lump | 1.24% | 0.56% | 8.5% |
| wake a tick after the last event, and only for a lump that completes a slot | 0.47-0.48% | 0.43-0.62% | 2.7-4.1% |

## Fuzzing

The suite damages valid frames, datagrams, files and baselines with proptest. Besides, libFuzzer ran for 7 minutes on four
cores, with overflow checks, on `inspect` (pcap, pcapng, sFlow) and on datagrams at arbitrary times through the timeline:
44 million inputs, no panic, no hang. Its harness was 10 lines and is not kept.

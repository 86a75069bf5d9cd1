# Reading IPFIX and NetFlow, and the speed of every format

The aims: each format at half of sFlow's records a second or better, on a well-kept library if one could do that, and sFlow at about 15 ns a sample for 10,000 routers in a process.

Figures are nanoseconds a record from `crates/flow/examples/speed.rs`: whole routers, with weighing and timing, 10,000 of them in random order. The machine was a 32-core AMD EPYC VM
that other work kept at a load of 20 to 50, and the same binary varied by half from run to run. So versions were run side by side, and each cell is the median of three runs' first deciles.

## A library, or our own

| | sFlow | IPFIX sections | IPFIX, no cache | IPFIX, cached | NetFlow 9 | NetFlow 5 |
|---|---|---|---|---|---|---|
| netflow_parser 1.0.6, parsing alone, one router (one run) | | 174 | 518 | 499 | 506 | 11 |
| ours, at first | 58 | 103 | 74 | 80 | 88 | 56 |
| each router's lines prefetched, and no hash table on the way | 47 | 88 | 65 | 76 | 62 | 45 |
| sFlow weighed by runs, rare frames out of line, no box | 47 | 71 | 52 | 61 | 57 | 41 |
| two templates inline | **36** | **66** | **50** | **68** | **68** | **43** |

The last step does not touch sFlow, so that column shows the noise.

The library makes a value of every field, in a `Vec` for each record, and its time goes to the allocator. NetFlow 5 aside, that is 5 to 14 times sFlow's cost before any header is read. Keeping it for templates alone
would have saved 25 lines, since we compile each template to offsets anyway. So it is the tests' oracle, on random layouts. NetFlow 5 is a built-in template: slower than the library's
fixed reader, but not a second path. netgauze-flow-pkt was not measured.

Nine captures of real routers give tshark's values (supplied with them), and so do recordings of softflowd and pmacct in all three versions.

## We missed 15 ns

sFlow takes 36 to 47 ns with 10,000 routers, and 31 with 250. At 4.8 million samples a second that is a fifth of a core. The slowest format has 0.5 to 0.6 of sFlow's rate, which meets the aim narrowly.

We first blamed cache misses, and they were half of it: at a load of 50, prefetching alone took sFlow from 129 to 65 ns. Timing could say no more, so we counted instructions with callgrind. They were 716 a sample,
where we had guessed 150. Everything had been inlined into one loop, which spilled every value to the stack, and no line stood out. Splitting it gave 548: 390 to decode a sample, and 1,100 for each datagram's numbers, weights and span.
15 ns was a bare loop's figure, and we do not expect to reach it with these checks. The next step would be to prefetch the next datagram's router in the collector's batch.

## Decisions

- **Cached or not is observed.** A cache can hold only single packets too, in a flood from forged sources. So an exporter is cached until 64 records in a row are single and fresh, and for two minutes after any that is not.
- **A rate is never guessed for samples that can support clear.** The first version took 1 after a round of templates with no sign of sampling. A rate that then came late would have been a thousandfold flood. Only caches, which often do count
  every packet, keep that guess, and so keep that risk. The price: softflowd's PSAMP, which never says its rate, abstains for ever. A rate in the roster would cure both, and is not built.
- **Data before its template is dropped.** It would be stale by then. `inspect` reads it again at the end.
- **Times become ages,** against the exporter's own header, so its clock need not be right. The header has whole seconds, and the earliest arrival gives the rest. IPFIX's header has no uptime, so the newest end
  stands in; that lost a second at the wrap of 32 bits until a test began 20 s before it.
- **Running totals** count only for the last active timeout. We learned from another collector's manual that Juniper's IPFIX has no other counters. No capture confirms how they behave.

Outside tests showed that most of these guessed where an export was silent. Now [a process is known by its port too](bugs/two-ipfix-sessions.md), [a rate holds only for its own records](bugs/rate-of-another-sampler.md)
and [while it is current](bugs/rate-outlived-its-sampling.md), [a record with no rate counts for itself](bugs/netflow5-rate-zero.md), [a zero needs proof](bugs/missing-tcp-flags.md), and [long flows are remembered](bugs/running-totals.md).

Together with the fixes to timing, that cost these nanoseconds a record, on an idle 32-core EPYC with 10,000 routers. Each is the median of three runs, taken in turn, with their range.
A router's fixed state grew from 672 to 872 bytes. The fixes were not measured one by one.

| | sFlow | IPFIX sections | IPFIX, no cache | IPFIX, cached | NetFlow 9, cached | NetFlow 5 |
|---|---|---|---|---|---|---|
| 0.4.0 | 57 (49-61) | 91 (85-91) | 67 (66-73) | 81 (78-82) | 81 (80-81) | 62 (59-62) |
| with the fixes | 64 (57-67) | 103 (100-107) | 88 (87-89) | 154 (148-155) | 152 (146-152) | 129 (125-134) |

## Real exporters

In a network namespace, with 3,000 packets a second of calm traffic, an NTP flood of 12,000, sampling of 1 in 10 and a timeout of 2 s. One run each, and no false alarm.

| exporter | victim named after | attack ended after |
|---|---|---|
| pmacct 1.7.7, sFlow | 0.27 s | 2.4 s |
| softflowd 1.1.0, versions 5, 9 and 10 | 2.9 to 3.0 s | 5.4 to 5.5 s |
| pmacct, versions 5, 9 and 10 | 3.1 to 3.3 s | 6.1 to 6.5 s |

## Hostile input

The costliest datagram that we could write, 8,000 templates in 64 KB, takes 2.6 ms. A router's templates can fill about 3 MB (calculated). proptest damages frames, datagrams, saved state and capture files, with overflow checks on.
A long run, of 150,000 cases for each of six properties and a million files, found nothing.

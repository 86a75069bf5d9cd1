# What the first fixes of 0.8 cost

Commit 5dcce700 catches the same share of attacks as 0.7.0 (a39e51b2), as fast, and a
collector spends about 18% less CPU on a sample. **Availability under attack is worse**:
in all six pairs of runs, regions lacked a known status for longer. The cause was not
looked for. The commits between the two were measured together, so no gain or loss here
is tied to one change, and later commits are not covered.

## Method

One virtual machine that ran nothing else, on a shared host: 32 cores of an AMD EPYC,
128 GiB, Linux 6.18, rustc 1.95.0. Each commit was built in its own folder:

```sh
for commit in a39e51b2 5dcce700; do
  git worktree add ../floodwatch-$commit $commit
  (cd ../floodwatch-$commit && cargo build --release --locked)
done
```

The workloads are outside checks. They share no code with the project's generator and are
not in this repository, so the project alone can repeat the builds but not these figures.
They start `floodwatch server` and `floodwatch collector` on a site from `floodwatch init`,
and send sFlow over loopback.

| workload | seed | what it plays |
|---|---|---|
| attacks A | 8101 | 80 floods of mixed size and vector, which liars hide; 5 regions, 320 routers, 137,273 samples/s, 8 collectors, 3 servers |
| attacks B | 8102 | The same, at 145,112 samples/s |
| benign | 8103 | 47 surges, reroutes and forgeries, and no attack; 7 regions, 448 routers, 177,501 samples/s, 8 collectors, 3 servers |
| ingest | 8104 | 400 routers send 200,000 samples/s to one collector on 2 cores; four probe floods follow |

All four ran side by side, each pinned to 8 cores of its own. The commits took turns,
0.7.0 first, for three runs each of 326 s, with no warm-up run. The first three workloads
normally have 4 regions. Their events were spread over more to shorten the run, and the
benign one had two senders, for both commits alike. So their figures do not compare with
those of 4 regions.

## Every run

Each cell lists runs 1, 2 and 3. Cores and memory are read in calm, before the first event;
cores over just 5 s. Availability is the share of region-time with an unexpired status
other than unknown, from either of two servers.

| attacks A | 0.7.0 | 5dcce700 |
|---|---|---|
| wrong verdicts | 0, 0, 0 | 0, 0, 0 |
| caught, noticed, exact, sized (%), in every run | 96.5, 98.3, 99, 100 | 96.5, 98.3, 99, 100 |
| median from onset to name (ms) | 918, 917, 927 | 927, 928, 911 |
| **availability (%)** | 100.00, 100.00, 100.00 | **99.87, 99.87, 99.87** |
| statuses with a claim on traffic never sent (%) | 0.0, 0.0, 0.0 | 0.0, 0.0, **0.2** |
| cores in all | 0.91, 0.79, 0.76 | 0.66, 0.69, 0.73 |
| collectors' cores | 0.76, 0.65, 0.63 | 0.53, 0.55, 0.59 |
| servers' cores | 0.15, 0.13, 0.13 | 0.12, 0.13, 0.14 |
| collectors' memory (MB) | 444, 448, 447 | 444, 438, 435 |
| servers' memory (MB) | 108, 107, 107 | 109, 109, 110 |
| sender's worst lag (ms) | 124, 6, 53 | 293, 6, 9 |

| attacks B | 0.7.0 | 5dcce700 |
|---|---|---|
| wrong verdicts | 0, 0, 0 | 0, 0, 0 |
| caught, noticed, exact, sized (%), in every run | 97.4, 100, 100, 100 | 97.4, 100, 100, 100 |
| median from onset to name (ms) | 873, 883, 873 | 867, 845, 878 |
| **availability (%)** | 100.00, 99.81, 99.91 | **99.68, 99.57, 99.57** |
| statuses with a claim on traffic never sent (%) | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| cores in all | 0.90, 0.81, 0.76 | 0.66, 0.72, 0.76 |
| collectors' cores | 0.75, 0.67, 0.64 | 0.54, 0.58, 0.62 |
| servers' cores | 0.15, 0.14, 0.12 | 0.12, 0.14, 0.14 |
| collectors' memory (MB) | 488, 483, 489 | 474, 475, 472 |
| servers' memory (MB) | 108, 109, 110 | 110, 112, 111 |
| sender's worst lag (ms) | 467, 7, 11 | 321, 8, 9 |

A miss counts as infinitely late, so the 99th percentile of the time to name is infinite
in every run of both commits. These runs say nothing about the tail of the caught attacks.

| benign | 0.7.0 | 5dcce700 |
|---|---|---|
| wrong verdicts | 0, 0, 0 | 0, 0, 0 |
| availability (%) | 100.00, 100.00, 100.00 | 100.00, 100.00, 100.00 |
| statuses with a claim on traffic never sent (%) | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| cores in all | 1.08, 1.04, 1.02 | 0.87, 0.92, 1.01 |
| collectors' cores | 0.95, 0.91, 0.89 | 0.73, 0.77, 0.85 |
| servers' cores | 0.13, 0.13, 0.13 | 0.14, 0.14, 0.16 |
| collectors' memory (MB) | 611, 607, 591 | 586, 596, 588 |
| servers' memory (MB) | 118, 119, 116 | 120, 122, 119 |
| sender's worst lag (ms) | 18, 9, 9 | 28, 10, 6 |

| ingest | 0.7.0 | 5dcce700 |
|---|---|---|
| CPU a sample, seconds 1–30 (ns) | 3069, 3040, 2900 | 2386, 2533, 2616 |
| CPU a sample, seconds 60–85 (ns) | 1864, 1730, 1930 | 1448, 1522, 1616 |
| CPU a sample, seconds 1–10 (ns) | 3584, 3150, 3322 | 3017, 3350, 3622 |
| a bare receiving loop (ns) | 280, 305, 295 | 335, 305, 310 |
| peak memory (MB) | 213, 221, 218 | 210, 219, 217 |
| four probes named within (ms) | 147 112 118 124; 126 132 131 124; 81 89 135 123 | 129 134 136 132; 125 131 131 128; 120 123 123 121 |

| whole machine, senders included | 0.7.0 | 5dcce700 |
|---|---|---|
| CPU (s) | 1976, 1937, 1970 | 2037, 1912, 1953 |

## Reading them

- The loss of availability repeats: 0.13 points in every run of attacks A, and 0.24 to
  0.34 in attacks B, with prompt senders as with late ones. The benign workload has none.
  Replaying these floods to see which status turns unknown is the next step.
- The ingest gain is clear: the median falls from 1864 to 1522 ns warm and from 3040 to
  2533 ns cold, and the ranges do not meet. The first 10 s are no cheaper.
- The cluster's medians in calm fall by 11 to 13%, but the gap shrank with each pair of
  runs, to almost nothing in the third. Trust the size of that gain less.
- The whole machine's CPU did not change beyond its noise. The daemons' CPU during floods
  was not measured apart from the senders'.
- Servers hold about 2 MB more, and in the benign workload take 0.01 to 0.03 cores more.

# The `baseline` commit

`baseline` is 2a73a31. It is the first commit on which the main job was seen to work end to end with CI green. Speed work
is measured against it.

## Figures

10,000 vantages, a quarter of them lying, nine floods, and one server killed at an onset. One run, on a 32-core AMD EPYC VM
that was busy with other work (load 42).

| what | figure |
|---|---|
| time to alarm at the slowest of 41 readers | p50 73 ms, max 78 ms |
| the same, by a checker that uses HTTP alone | p50 73 ms, max 76 ms |
| wrong verdicts | 0 of 18 |
| availability | 99.99% |
| three servers | 0.62 cores in all, 17 MB each |
| generator | 1.48 cores, 332,000 datagrams/s |

## It is not a slow first version

The ideas that save the most were designed in before anything ran: a vantage reports the moment that its own confirmation
holds, calm reports go to one judge in turn, and junk dies in a kernel filter. The tag also has a first round of work on the
server's cache misses. The first commit that passed the same scenario, 7684ff9, used 0.89 cores, but lacked tests that the
tag needs.

That work was reverted for a few minutes, so that the tag could go on an untuned commit. That was a mistake: it would have
made the later gain look larger and changed nothing for users. The tag went on the tuned commit. So "twice the baseline's
vantages per core" starts from a server whose time is already mostly the kernel's.

The choices of aggregator, confirmation rule and ledger have their own entries; see the [index](README.md).

# The ledger's store

This is the store of 0.1.0 to 0.3.0, which [format 2](ledger-format-2.md) replaced. Figures are for 10 million verdicts with real-sized evidence in 8 regions
(`crates/repair/examples/preload.rs`), on real servers, on a 32-core EPYC VM with a load average of 35 to 60.

## Check everything, or start at once

A restart must serve within 2 s, and a corrupt file must be noticed. I expected these to conflict, and planned for
redb's quick repair with a check in the background. Quick repair makes every commit sync twice and save the allocator,
and commits are on the alarm's path three times. So I measured the plain way first:

| start, until `/readyz` | time |
|---|---|
| after `kill -9`, every page's checksum verified | 0.41 to 0.66 s (9 starts) |
| the same with the file out of the kernel's cache | 2.0 and 2.1 s |
| the same, with a thread reading the file in order meanwhile | 0.7 to 1.2 s (4 starts) |

That was enough, and quick repair was never built. The limit: the time grows with the history, so 2 s holds to about
30 million verdicts warm, or 17 million cold (extrapolated), and a slower disk lowers the second figure.

Memory is flat because redb's cache is cut to 8 MB: 19 MB resident after such a start, 36 MB while fetching it all.
It is now 256 KiB: see [memory](memory.md).

## Rot after the start

redb verifies checksums only when it opens. A verdict that rots later would be served, and copied to a wiped member
under a fresh checksum. I noticed this while writing the table of faults for the docs. Each verdict now carries a CRC.

## Smaller choices

- **One table for each region, keyed by seq**, so that every insert is an append and pages fill up.
- **One write in flight.** Whatever happens meanwhile shares the next one, and the ledger needs no write ids.
- **Our own lock file**, since a backend that wraps the file may not pass redb's locks on. It first failed at once if held,
  and a test then failed once in a busy run, probably because a forked child held the descriptor until its exec. It
  now waits 2 s.
- **Backups are JSON lines**, about three times the store's size, but `jq` reads them and they do not depend on redb. They
  hold no votes, so restoring one is only learning.

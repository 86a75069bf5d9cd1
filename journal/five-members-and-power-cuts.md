# Five members and power cuts, on real processes

Figures are from a 32-core AMD EPYC VM that other builds shared, at a load of 20 to 57.

## The problem

A drill had three members at most, so the ledger of five had met only the simulator. And recovery had changed
since [real machines](real-machines.md) last lost power, while a local `kill` loses no write at all.

## What five members owe

Two servers may be out, since three members still vote and each cell keeps a judge. But a reader follows two servers, and may lose both.

| rule | outcome |
|---|---|
| Two neighbours out is an outage | Built first. With the default readers, it waived half of all pairs for everybody. |
| Excuse only that reader, until one of its servers is back | Kept. The figures still count it, so `five-neighbours` holds at 63% available. |

A server is barred from saying clear only if no path, even through others, leads to a majority and back. That is weaker than what the
product does, which needs direct links, but it does not depend on how reads are made.

A one-way `cut` stops one of a pair's two TCP connections. A real one-way cut would stop both, by their acknowledgements, and leave the
UDP detour to carry the open direction. The same messages arrive, but that use of the detour is not played: the proxies drop it.

## Losing unsynced writes

| way | why, or why not |
|---|---|
| A storage backend that buffers until a sync | Not built. It needs no root, but would miss the folder's syncs and the kernel's cache, and the store's own test does this already. |
| An ext4 image for each server, shut down with no flush | Kept. The server is the plain binary on a real file system. |

The process is killed first, so that it cannot act on a sync that the shutdown ended. All processes are killed before any disk is cut,
since a mount takes time. The drill syncs its own wipes and copies, or a cut would undo them. Before it keeps a handle for the shutdown
it checks that the folder is on another device than the image: otherwise the call would stop the machine's own disk.

**The control** was a build without the store's `sync_data`:

| played | result |
|---|---|
| the four scenarios in `scenarios/mixed/root/` | all broken, with 12,266 to 502,606 breaches |
| drawn seeds 0 to 9 | 9 lost a shown verdict |
| `five-power-onsets` with `kill` for `power-cut` | held, so it is the cut that catches it |

## What was played

Through the black-box check, with the run's folder in memory: `tools.blackbox.draw --power-cuts`, seeds 0 to 39, 100 to 189 and 200 to 259.
The last 60 ran on 93e0202, after that day's changes to recovery, and all held. Of the 130 before, four did not: rows 1 to 4 below.

In all, 124 runs had five members and 66 had three. They had 3,838 faults, of which 1,405 were power cuts (285 of every member), 691 partial cuts and
598 lost or old disks. **None of 28,682 verdicts was lost, changed or false.** With two of five out at each onset and a round trip of 10 ms, alarms took
107 ms at most, and 111 ms with 10,000 vantages. One run with TLS, wipes and 5% loss between five members held too.

| | found | what came of it |
|---|---|---|
| 1 | `backup` failed if its server died in mid-copy (seed 130, and `five-power-copying`). | Fixed: it goes on to the next server. Both then held. |
| 2 | Two of five clocks that jump ahead shield each other, since a server yields only if it is ahead of every peer (seed 147). Both read unknown until the fault ends; alarms stay on time. | Cured by [one estimate of time](one-time.md): `two-clocks-ahead.toml` holds. A lone clock yields in 0.55 s by design, so the audit now excuses that much unknown, and seed 147's step of 0.3 s with it. At first it waived the deadline too, which a second reader refused. |
| 3 | A controller whose two servers stopped hearing the other three released two prefixes, 0.4 and 0.7 s after new alarms on them (seed 157). | Its clear lease was valid, so the promises allow it. The check was written for three servers, where it cannot happen; it now allows one lease if there are more, and two are faulty. |
| 4 | Judges that started 60 ms after a UDP flood had ended called it `volume` (seed 185). | A kind now needs votes, or is null. The seed then held, in one run. |

The ten scenarios written for this then ran on 9030487, and eight held. In two, the frozen `watch` died of `SIGHUP` just as the shell that had
started the check ended. Played again from a shell that stayed, they held.

## Three missed deadlines on the shared disk

A run at 10,000 vantages took 257 ms of the 200 allowed, with the generator 154 ms behind. `three-one-way` missed in both of its runs on the disk, with 243 and 208 ms, and
both times while one member heard nobody. That looked like a duel. The first test, 720 floods under one long cut, proved nothing: the member was
behind after one verdict, and so took no part. The second put each flood in a fresh cut, and ran six clusters side by side, with 160 floods each:

| member's fault | slowest alarm, folder in memory | on the disk |
|---|---|---|
| s2 hears nobody | 138 ms | 231 ms |
| s0 hears nobody | 127 ms | 234 ms |
| nobody hears s2 | 125 ms | 184 ms |

The 231 and 234 ms were the same onset in two separate clusters, so the disk had stalled. We take that to be the cause of the two misses,
though no sync was timed in them. In memory the scenario held six times in six.

## Not shown

A disk's own volatile cache, torn sectors on a real file system, any file system but ext4, and five members on separate machines.

# A server's slow growth

In an hour's run each server grew from 20 to 26 MB, and we blamed the store's cache of 8 MiB. **That was mostly wrong.** The
ledger's file ended at 0.9 MB, so the cache cannot have held more. Figures below are anonymous memory; 11 to 12 MB more are
the binary's own pages.

| run | result |
|---|---|
| 14,848 verdicts in 200 s, in 128 regions | 3.7 to 8.0 MB while each region's 32 recent verdicts filled, then 1.4 MB more. With a cache of 256 KiB that second rise was 0.1 to 0.4 MB. |
| heaptrack, over 120 cuts and pauses in 240 s | The live heap stayed between 2.2 and 3.1 MB, and fell to 2.0 MB afterwards. So nothing leaks with a verdict or a reconnect. |
| `smaps`, in the same run | 1.0 MB of growth, spread over seven of glibc's arenas. |

Each thread's arena keeps the pages of its worst moment, such as the backlog after a pause, and a longer run has worse moments.

A server that is cut off or paused every 2 s, which is 2.5 times the hour's rate for a whole cluster:

| MB after | 1 min | 4 min | 10 min | 15 min | 20 min |
|---|---|---|---|---|---|
| before | 4.6 | 5.5 | 6.6 | 6.7 | 7.2 |
| `MALLOC_ARENA_MAX=1` | 3.9 | 4.6 | | | |
| **`malloc_trim` every 5 s, and a cache of 256 KiB** | 4.1 | 4.8 | 5.4 | 5.5 | 5.6 |

After 10 minutes the last row moves between 5.2 and 5.7, with no trend. One arena looked as good, but makes the threads that read
reports share a lock with the API. Trimming also returns a catch-up's memory: 49 MB at the peak, and 17 a few seconds later.

Caches of 8 MB, 1 MB, 128 KiB and none copied and checked 10 million verdicts equally fast, within the noise of a busy machine.
The small one takes 6 MB off a server with a long history.

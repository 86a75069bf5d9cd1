# Catching up

The code is `crates/ledger/src/catch_up`. The machine was a 32-core EPYC VM with a load average of 15 to 60, and the same
run could take twice as long a few minutes later.

## The problem

The independent check wiped a member that had 400,000 verdicts, and failed another 2 s after its return. At a 65 ms round trip
the first was still copying, and an alarm took 528 ms of 420 (the checker's figure). Voting before the copy would mend that,
but then a ready member would not mean that old verdicts have their copies back. So the copy had to get faster.

| where the time went | how I knew |
|---|---|
| Far apart: round trips. One window of 16,384 verdicts in each, so 25 of them. | Arithmetic, and 3.4 to 3.7 s over real TCP. |
| On loopback: work for each verdict, on two threads of the copier. | Of 11.1 s, its writer was busy for 10.1 and its driver for 7.9. The source needed 3.6. |

The writer did a B-tree insert and a bytewise CRC for each verdict. The driver rebuilt the region's state, and the feed's
list of 32 recent verdicts, for each.

## What was done

- Pages are asked for ahead, from every member, and held if they come early. A page is only ever learned in order, so
  none of this bears on safety.
- A page passes through the node as one run. Only its last 32 verdicts reach the feed.
- The store appends with redb's cursor, and takes the CRC 16 bytes at a time.

| wiped until ready | before | after |
|---|---|---|
| 400,000, the drill's 65 ms (it delays bytes, so TCP sees no distance) | over 2 s (the checker's) | 0.65 and 0.73 s; 0.32 with an intact disk |
| 2,000,000, the same | | 1.6 to 1.7 s |
| 400,000, TLS over real TCP at 65 ms | 3.4 to 3.7 s | 1.35 to 1.46 s |
| 400,000, all links sharing 20 Mbit/s | 12.5 s | 7.1 s |
| 10 million on loopback | 11.1 s | 3.0 to 4.3 s just before that run, with the first pacing; 4.6 to 7.3 s later, for about the same processor time |
| peak memory of the copier, 10 million | 36 MB | 50 to 55 MB |
| ten learners at once, 2 million each | | 3.0 s; each source peaked under 20 MB |

The kernel here has no `netem`, so real TCP ran through a TUN device that holds each packet, in a private network namespace.
There the aim of well under 1 s is missed: a fresh connection doubles from 14 kB, and needs about 10 round trips for 9 MB.

## Options left

| option | why not |
|---|---|
| Send stored bytes, or blocks of them | The copier must still find each record and check that it follows. The profile is flat, with no function above 6%, and the writer is the slowest stage. It needs a new wire version, and so a stop of the whole cluster. As it is, old and new servers copy from each other, and their backups are identical. |
| Compress pages | Also a new version. Under slow start each halving saves one round trip, and made-up histories would flatter it. |
| Sync once, at the end | A write already takes whatever has come, up to 160,000 verdicts, and an interrupted copy keeps what it has. |
| A faster check at a start | It takes 0.55 to 0.75 s for 10 million, most of it in the kernel, and a wiped member has nothing to check. |

## Pacing, and what I got wrong

A fixed window large enough for 65 ms would put seconds of pages ahead of the votes on a slow link. So the window follows the
delay. The ledger had only 50 ms ticks, too coarse for that, and is now told the time. The model check never tells it, which keeps
clocks out of its states. Each of these was wrong at first:

| first try | what happened | now |
|---|---|---|
| Each page nudges the window up or down | It swung, with 268 ms of queue at 10 Mbit/s. | The window is set from the rate that each page shows. |
| The least delay seen is the round trip | At 550 ms a late page was taken for the answer to a repeated request. Every true delay then looked like a queue, and the copy never ended. | Requests after a timeout are not timed, and a window at its floor measures afresh. |
| Full pages from the start | The least delay included 33 ms of sending one, and the queue stood at 91 ms. | The first pages are tiny. It stands at 23 to 29 ms, from 1 to 100 Mbit/s. |
| Each region guesses its verdicts' size | Each new region began with a burst, of 85 ms. | One guess for all. |
| One budget for pages asked for and held | When a history turned to verdicts of 256 targets, pages came short, those behind them took the budget, and the gaps filled at one verdict a round trip: 58 s for 186 MB. | Gaps have room of their own: 5.3 s. |

Tests in virtual time found the first four. The last showed only on real servers, because the tests' store never cut a page short.

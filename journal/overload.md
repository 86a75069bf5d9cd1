# Overload that feeds itself

[Runs on separate machines](real-machines.md) left hosts in overload for good, and a ledger member with no quorum. The causes had only been inferred. All figures here are from
one 32-core AMD EPYC VM that other work kept busy, one run each unless two are given. *Before* is 64acdb1. None of the cures has run on separate machines.
The designs that lost are patches in `experiments/reporting/losers/`, made against e1dbab5 (the credit), 234551c (skipping statuses) and 679d7ac (throttling replays).

## Notes that took the place of reports

**The guess was right.** A judge that misses a vantage asks in every tick. On a full host those notes use the capacity that the reports need, so more are missed, and
the pause never shows that one copy would do. `experiments/reporting/narrow-hosts` caps the packets that a host moves in and out together, and sets repeats off with
one second of 95% loss. Load is in calm loads, over the last 10 s of 26; notes are the mean for the run, against 280 a second when all is well.

| `narrow-hosts` | load, before / after | notes a second | availability |
|---|---|---|---|
| `servers 115 300 quiet` | 27, 12 / 1.0, 1.0 | 22,700, 8,900 / 1,300, 1,900 | 19, 64 / 98, 97% |
| `vantages 115 300 quiet` | 23, 15 / 1.0, 1.0 | 17,100, 13,700 / 2,000, 2,400 | 17, 44 / 93, 94% |
| `servers 115 1000 quiet` | 27 / 1.0 | 14,000 / 1,100 | 16 / 86% |
| `servers 200 1000 busy` (needs 1.5 at the end) | 1.5 / 1.5 | 2,500 / 2,200 | 49 / 83% |
| `vantages 200 1000 busy` | 1.5 / 1.5 | 3,800 / 2,700 | 73 / 85% |
| `servers 200 2000 busy` | 1.5 / 1.5 | 2,700 / 3,300 | 35 / 60% |
| the first row, with only the servers new / only the vantages | 1.0 / 25 | 1,300 / 22,800 | 99 / 18% |

Every one of these runs missed deadlines, during the overload and at onsets, which alone are eight times the calm load. My first runs, all busy, did not stay in repeats at all; they showed instead that a
queue of a second takes ten to drain with a tenth to spare.

In virtual time, `crates/detect/tests/all/network.rs` has the same shared budget. These are the most seconds until single copies and findings are back, before / after, over three places
for the bottleneck and two moments for the loss, from a scratch loop over that model. A dash is over 55 s. Of the 192 runs, 95 ended so before, and 2 after; 4 since [a later fix](second-review.md). Five cases are kept as tests.

| capacity | a note costs | a drop costs | queue of 50 ms | 300 ms | 1.2 s | 2.5 s |
|---|---|---|---|---|---|---|
| 1.2 | 1 report | 0 | - / 3 | - / 3 | 13 / 6 | 30 / 11 |
| 1.2 | 2 | 0 | - / 12 | - / 15 | - / 10 | - / 16 |
| 1.2 | 5 | 0 | **- / -** | - / 31 | - / 28 | - / 54 |
| 1.2 | 1 | 0.1 | - / 4 | - / 4 | 21 / 8 | - / 13 |
| 2 | 1 | 0 | 3 / 3 | 3 / 3 | 6 / 4 | 11 / 7 |
| 2 | 2 | 0 | 7 / 3 | 5 / 3 | 16 / 5 | 41 / 8 |
| 2 | 5 | 0 | - / 11 | - / 15 | - / 13 | - / 17 |
| 2 | 1 | 0.1 | 13 / 3 | 5 / 3 | 16 / 6 | - / 8 |

### Which notes to leave out

A flood that takes notes too needs them in every tick, so a plain limit costs it. Milliseconds unknown in 6 s of a flood, with silent liars, as a mean of five onsets:

| lost, reports and notes | before | a credit of notes for each vantage | **none to those at the top level** |
|---|---|---|---|
| 95% both ways, from calm | 146 | 158 | 146 |
| 97% both ways, from calm | 874 | 921 | 1,028 |
| 97% both ways, after 60% | 326 | 3,737 | 238 |
| 95% both ways, the fourth of floods 2 s apart | 260 | 485 | 315 |
| 97% both ways, the same | 1,269 | 5,099 | 1,284 |
| 98% of reports, the same | 265 | 355 | 397 |
| 95% both ways, but not during the pauses | 1,441 | not run | 1,604 |

Both cured about as many hosts. **Kept: the judge reads the level off the stamps,** since only the top level sends in a tick's second and fourth slots. Notes to such a vantage were pure waste, so with 95%
lost in a drill of 10,000 they fell from 27,000 a second to 5,800. It needs no new field, and works with old vantages. The price is in the table: up to 160 ms more, for floods that come and go. In `floodwatch evaluate loss`
the slowest alarms at 95% went from 159, 120 and 112 ms to 137, 116 and 112.

Smaller steps, each from a case that stayed stuck:

- **A late vantage is told to send less, and spares that judge.** In a first version that took the model's time with a finding from 72 to 80%. It sends every fifth tick, since every sixth could look like loss.
- **Overloaded is heeded for 15 s.** Behind 5 s of queue every note was too old, so nothing could stop the repeats. A recorded note can now hold repeats off for that long, not 5 s.
- **A hush stands while some still repeat.** Standing for 2.5 s regardless cured a few more cases. We left that, since a flood that rests during the pauses could then keep a cell hushed.
- **One judge's request is passed on to the others once,** not every second. By reading, one full server could otherwise load the healthy ones.
- **A server that started behind a long queue had nobody's address,** since it took them only from reports in time. Also found by reading, and it has no test.

What did not help: no requests during the pause, and letting the belief in the top level expire after 2 s, which brought the loop back.

### Vantages that are short of CPU

All that did not cure a core shared by hundreds of vantage processes. They stall at different times, so the pause is blurred, and the judge takes each stall for loss. But a vantage can tell:
the note names its newest report, and it has hardly worked through a slot since. **It now ignores such a request.** By `narrow-hosts cores N 2 quiet` and `cores N 3 quiet`, two runs of each:

| | before | the judges' changes | **and this** |
|---|---|---|---|
| load at the end | 8 to 12 | 7 to 9 | 1.0, within 4 to 9 s |
| notes a second | 33,000 to 41,000 | 5,800 to 8,000 | 3,100 to 5,500 |
| availability | 31 to 40% | 33 to 37% | 80 to 93% |

Earlier runs pinned the processes from their start, and the load shows that a tenth to a third were then missing. They ranked the builds alike, except that *before* recovered in one. The first table
is from before this step; with it, its first two rows gave 96 and 94%.

## A member with no spare CPU

We had blamed reports, and `priority.rs` did not cure it. The rig was a local drill of `scenarios/hosts/curve-100k.toml` cut to 12,800 vantages in 640 cells on 9 servers, for 16 s, with the three members pinned to one
core beside busy loops. A member's node thread wants 27% of a core. Under pressure it got twice what all readers did, so shedding reports had little to give. **Its own work was the backlog:** findings come from
every server each tick, and the ledger's messages stood in line behind them. Each cell is verdicts shown (256 are due), availability, and peak memory.

| the node thread gets | before | skip stale findings | **and let the ledger go ahead** |
|---|---|---|---|
| 12% | 50, 16%, 64 MB | | 258, 97%, 25 MB |
| 9% | 19, 13%, 99 MB | 240, 27%, 29 MB; then 128, 13% under the profiler | 230, 48%, 25 MB |
| 4% | 31, 3%, 108 MB | 128, 10%, 31 MB | 128, 10%, 25 MB |

Skipping alone left each round of the thread as long as a whole tick's work, and a read needs several. With both, alarms took 1.4, 2.7 and 6.2 s at most. Alarms shown seconds late count as false unless the judge is told of
an outage, as on the real machines; told so, it found no wrong verdict in the last column. With 15 healthy servers, p99 was 93 and 89 ms, against 92 and 91. What is left at 4% is the tick's own work, which nothing sheds.

## Readers behind a lossy link

`experiments/reporting/full-links readers N` loses N% each way, and `flooded 30` fills the link towards the readers. Availability at the worst of 41:

| | 22% | 30% | flooded |
|---|---|---|---|
| before | 54 to 59% | 0 to 0.6% | 0 to 2% |
| no new status while bytes are unsent | 35% | 0% | 14% |
| linear timeouts | 84% | 3% | 27% |
| a least timeout of 20 ms | | 56% | 23% |
| **linear, and 50 ms** | 99.98% | 80 to 91% | 45 to 89% |
| the same, and no status while bytes are unsent | 99.98% | 79% | 77% |
| linear, and 20 ms | | 98% | 72% |

The first idea, skipping stale statuses, was wrong: a reader hangs up after 1 s, so little piles up. The time goes on waiting to resend. 20 ms resent 1.3% of the segments on a healthy link, against one in 14,000 at 50, so we kept 50.
At 15% loss the slowest alarm went from 0.7 and 1.0 s to 0.15. Behind the flood it is still about 1.2 s.

## Replayed datagrams between servers

Junk on the peer port is throttled, and replays are not. `full-links replay 30` aims 500,000 replays a second at each server while the detour is in use. They raised the node thread's mean from 10 to 31% of a core, and
the slowest alarm took 96 ms. Throttled, the thread took 10% and the alarm 216 ms, because the socket overflowed and lost the true datagrams too. **So we left it.** By the same reasoning junk can weaken the detour; we did not measure that.

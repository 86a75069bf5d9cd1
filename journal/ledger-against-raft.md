# The leaderless ledger against Raft

Consensus of our own is the riskiest code here, and we would rather use a library. So openraft 0.10.2 got a trial, on
these terms: if it keeps the deadline and the disk promises as well as the ledger does, it replaces the ledger.

**It does not, so the ledger stays. But on a LAN with sound disks openraft is as good, and 3 ms quicker.** It misses
the deadline when its leader fails on a long link, and it loses a committed record to one harmed disk.

## The trial

`experiments/raft` runs three members of each, the shipped `Ledger` included, in virtual time on the same links and
disks. A hop takes half the round trip, plus an exponential jitter with a mean of 0.2 ms + 1% of the round trip. A sync
takes 1 ms, plus as much again on average. CPU time is not counted. All three members propose, within 2 ms.

```sh
cargo run --release --manifest-path experiments/raft/Cargo.toml -- commits --seeds 300    # or: tune (50 seeds), stalls (60), disks (100)
```

The deadline is 160 ms + 4 round trips from the onset. Detection takes about 70 ms, and the report and the stream one
round trip together. That leaves a **budget** of 90, 150 and 285 ms at round trips of 0, 20 and 65 ms.

openraft was given all that I could find:

- A real pre-vote and pipelined appends. By default the first grants without asking, and the second waits for each answer.
- A heartbeat every 2 ms. Entries are sent before the leader's own sync. Syncs overlap, and applying needs none.
- Every member forwards its proposal at once when the leader changes, and every 5 ms besides.
- The best of 16 tunings at each round trip, shown below as its least and greatest election timeout.

Its timeouts cannot go below a round trip. The leader has one heartbeat in flight. It refuses writes unless an
answered one was sent within the greatest timeout, and followers wait that long *plus* a drawn timeout. A candidate
that gives up sooner than a round trip duels: at 65 ms, 35-75 ms without pre-vote took 1,154 ms at the median.

## Commits

Milliseconds from the first proposal to the slowest survivor's learning it: p50 / p99 / max of 300 seeds. Bold is over
the budget. The table shows kills. A pause or a cut at the onset gave the same medians to within 3 ms.

| round trip | contender | normal | follower at the onset | leader at the onset | leader in mid-commit |
|---|---|---|---|---|---|
| 0 | ledger | 6 / 12 / 14 | 8 / 13 / 15 | 8 / 14 / 16 | 8 / 15 / 18 |
| 0 | openraft 10-20, pre-vote | 3 / 5 / 6 | 3 / 8 / 11 | 3 / 7 / 7 | 44 / 52 / 57 |
| 0 | openraft 30-60, pre-vote | 3 / 6 / 6 | 3 / 7 / 10 | 43 / 64 / 68 | **104 / 129 / 132** |
| 20 | ledger | 35 / 42 / 47 | 38 / 44 / 46 | 38 / 43 / 45 | 37 / 89 / 97 |
| 20 | openraft 25-30, pre-vote | 35 / 46 / 47 | 39 / 48 / 52 | 83 / 114 / 117 | **160 / 181 / 191** |
| 20 | openraft 30-40 | 34 / 39 / 40 | 34 / 40 / 42 | 80 / 97 / 100 | **157 / 176 / 177** |
| 20 | openraft 50-100, pre-vote | 34 / 36 / 36 | 34 / 37 / 38 | **191 / 225 / 227** | **268 / 306 / 313** |
| 65 | ledger | 74 / 112 / 114 | 107 / 114 / 119 | 107 / 115 / 120 | 105 / 250 / 254 |
| 65 | openraft 70-75, pre-vote | 127 / 162 / 164 | 131 / 162 / 163 | **369 / 458 / 461** | **463 / 551 / 567** |
| 65 | openraft 75-85 | 108 / 150 / 152 | 121 / 153 / 154 | **315 / 346 / 402** | **400 / 478 / 743** |
| 65 | openraft 95-190, pre-vote | 103 / 107 / 110 | 103 / 110 / 111 | **530 / 608 / 614** | **634 / 708 / 712** |

The ledger has no leader, so a random member fails. A failure at the onset is kind to Raft, since the election runs
during the 70 ms of detection. In the last column the kill comes within a round trip of the proposal. That is the
ledger's worst case too: at 65 ms it leaves 31 ms of the budget.

## Needless elections

Overloaded by builds (load 60 on 32 cores), this VM held up a thread that sleeps for 1 ms by over 10 ms 387 times in
240 s, by over 32 ms 29 times, and by over 100 ms twice. The trial stalls each member at about those rates, for 10
simulated minutes. With no stalls, no tuning below had an election.

| round trip | tuning | elections an hour | commits, p50 / p99 / max | the ledger's |
|---|---|---|---|---|
| 0 | 10-20, pre-vote | 360 | 3 / 13 / 48 | 6 / 13 / 24 |
| 0 | 30-60, pre-vote | 48 | 3 / 15 / 37 | |
| 20 | 25-30, pre-vote | 162 | 35 / 72 / 110 | 26 / 45 / 60 |
| 20 | 30-40 | 498 | 33 / 51 / **165** | |
| 20 | 50-100, pre-vote | 0 | 33 / 45 / 105 | |
| 65 | 70-75, pre-vote | 18 | 118 / 159 / 210 | 73 / 114 / 192 |
| 65 | 75-85 | 138 | 108 / 162 / **343** | |
| 65 | 95-190, pre-vote | 0 | 102 / 114 / 158 | |

These commits are timed to the second member that learns, since a reader follows two. A stalled member's timers run
on in the trial, which may overcount the elections without pre-vote. With pre-vote, needless elections are frequent but
harmless: no commit was late. They are no reason to refuse Raft.

## Disks

Two members commit a record while the third is cut off. One of the two restarts, and the third comes back with a
proposal of its own. In the lower rows, the other holder of the record is cut off for 2 s just then. The counts, of 100
seeds, were the same at each round trip.

| the restarted member's disk | the other holder | ledger | openraft |
|---|---|---|---|
| intact, wiped or rolled back | is up | kept | kept, with `allow_log_reversion` |
| intact | is away | kept, but waits out the 2 s | kept, and goes on |
| wiped | is away | kept, and waits | **lost in 100** |
| rolled back | is away | kept, and waits | **lost in 100** |

The harmed member votes for the one that is behind, and that number goes to another record. A release build then runs
on with two histories and no complaint. This is not a bug: Raft assumes that disks remember, and openraft's FAQ warns of
it. The second row is what the ledger pays for doubting every disk.

By argument, not built: a starting member could be kept from voting until a leader has brought it up to date. But then
a restart of all three never ends, and mending that needs the ledger's recovery protocol, which is its hardest part.
And heartbeats and elections of our own might meet the budget at 65 ms, but would leave little of the library.

## What I got wrong

- I read the lease rule as a floor of two round trips. One is enough if proposals are retried, as the leader accepts
  them just after each answer. That took 100 ms off failover at 65 ms, and added 25 ms to normal commits.
- The design ruled Raft out on a failover of 756 ms at 65 ms (not my measurement). Tuned, it is about 420 ms from the kill.
- I expected short timeouts to fail by instability. What fails is the sum of round trips, and the disks.

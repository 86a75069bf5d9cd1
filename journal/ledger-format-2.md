# A store that starts at once and survives damage

The code is `crates/store`. It replaces [the first store](ledger-store.md). Figures are from a 32-core EPYC VM with ext4, at a load average of 25 to 45
unless said otherwise.

**Problem.** Format 1 was one redb file, checked whole at each start. Outside trials showed three faults, all from that one choice.
The start grew with the history (11 to 36 s for 100 million verdicts, projected). One bad page condemned the whole file, so two flipped bits on two servers
stopped alarms. And a file that no member could read was set aside by all, which started the ledger again at `seq` 1.

## The options

| | start | one damaged page | built? |
|---|---|---|---|
| redb, checked at the start | Grows with the history | The whole file is refused | It was format 1 |
| redb with quick repair, and a scrub | Flat, but each commit syncs twice | An inner page hides all below it, and a read does not check it | No: argued |
| Append-only files for the history, redb for the indexes | Flat | The same, for the indexes | No: argued |
| **Append-only files, and tables of fixed rows** | Flat | Costs that piece | Yes |

I would rather have used a library. What decided it is that every key here is a dense number: a slot, a `seq`, the nth attack. A row's place is then a
multiplication, and the whole "database" is `table.rs`. With no tree there is nothing to balance, lock or lose.

## The sync on the alarm's path

500 writes of 4 KB each way, interleaved, on an idle machine:

| | p50 | p99 |
|---|---|---|
| append, `fdatasync` | 450 µs | 891 µs |
| into space from `fallocate` | 351 | 750 |
| into a file written beforehand, in one piece | 239 | 465 |
| **the same, written beforehand page by page** | **208** | **409** |
| `O_DIRECT` and `O_DSYNC`, which is the disk's own time | 196 | 354 |

The first two make the file system commit its own journal. I had not expected the third and fourth to differ; the likely cause, not confirmed, is that the
kernel caches a large write in large folios. Direct I/O would gain 12 µs, and needs aligned buffers and a file system that has it.

So the history cannot be the journal, since it grows. A write goes to a journal of two fixed files, with one sync, and its slots go to the archive with none.
A test counts the syncs.

## Smaller decisions

- **Everything that no peer can give back is written twice** in the same sync: promises, the checkpoint, the identity. A damaged newest record looks just like a torn write. Without
  the second copy, a flipped bit on each of two servers would be two rolled-back disks, which is one more than three members tolerate.
- **The archive takes slots in any order.** Filling in after a wipe and repairing damage are then one mechanism, and a repair never reuses a bad sector.
- **The index only says where to look,** and each answer is checked against its slot. A damaged row is repaired by indexing everything again, while the other rows serve. That is crude, at
  about a million verdicts a second, but it needs no second code path.
- **The index is built from the first slot up,** since attacks are numbered in order, while history is filled in from the last slot down, since hashes vouch backwards. So a wiped
  server serves no history until it has all. Other servers do. Attacks are listed in the order of their recording, which can differ from that of their `began_ms`.
- **The failed-sync mark is gone.** A start syncs the journal, drops it from the kernel's cache, and reads it from the disk. That was too slow for a whole ledger, and is 4 MB here.
- **The lock is on the folder,** where it cannot be removed. Commands that only read open every file behind an overlay in memory, so they replay a crash with the server's own code.
- **A full disk repeats the whole write,** not each system call, so making a file is covered too.
- **A fresh folder still gets a `ledger.redb`,** which says format 2. Without it 0.3.0, started there by mistake, would begin a ledger of its own.

## Results

[A later section](#starting-with-a-long-history) has the table: 0.03 s from a start to the first history request with 1,000 verdicts and with 22 million, which is
as many as the room for the trial held. A test shows the reason: a start reads no more bytes of a long history than of a short one.
What does add to a start is the checkpoint and up to 2 MB of slots after it, which these histories lacked.

One of three members ran on a full disk for 450 s, while 76,000 verdicts were recorded in 256 regions (170 a second, in a debug build). It showed each of them. Its heap rose to 22 MB,
fell to 17 when the log dropped what it could not write, and ended at 17, beside 18 for a member with space. Both were still creeping up, probably as each region's memory of ended attacks
filled; I did not run until that levelled off. Given space, it served the history again after 0.3 s.

### With 100 million verdicts

Three members and five generators shared a VM of 8 cores, which lost up to a fifth of its time to the hypervisor. Each member had 11 GB of history, one of them in memory, for want of room. 200 regions then got 630 to 670 verdicts
a second, for 45 minutes in three runs. The full disk was the drill's, which fails every write. Seven trials for each time:

| | nearly no ended attacks | each region at or near its 4,096 | target |
|---|---|---|---|
| checkpoint | small | 16 MB | |
| start until ready, cold cache | 0.14 to 0.21 s | median 0.59 s, but **1.5, 1.7 and 2.4 s** in three trials | 1 s |
| a wiped member votes | 0.10 to 0.20 s | 1.2 to 1.9 s | 5 s |
| heap, with a full disk | 25 MB | 190 to 202 MB, for the last 9 minutes and 340,000 verdicts | bounded |
| heap, with room | 19 MB | 312 to 321 MB for the last 3.5 minutes; 413 MB resident at the peak | bounded |

The creep was indeed the memory of ended attacks: it took half an hour to fill. I had expected the full disk to cost memory, and it saves some, probably the copies that a checkpoint's write makes.

So the history's length costs nothing, and the checkpoint's size does. The three slow starts came first, one after another. A start replays up to a checkpoint's weight of slots, so I take it that they came just before one was due; I did not
trace them. Checkpoints four times as often would cut that replay, and cost four times the 16 MB writes on a running server. Not built: it takes 800,000 attacks to get there, and eight regions cannot hold over 33,000.

## What I got wrong

- I first let a journal record that would not decode count as damage. Then the log's types changed under my fixture, and the store opened it as an empty disk. A record whose checksum is
  right is another format, and is now refused.
- A disk whose journal and identity were both unreadable passed for a new one. Beside an intact file of format 1, on every member, it would have been upgraded a second time. I found that by
  reading, not by a test. The mere presence of the identity's file now counts.
- A stopped server's backup ended at its head. But a slot is shown while the disks hold it only as a vote, so a story that killed all three servers within 10 ms of a verdict lost that verdict in its restore, though `show` had listed it.
  The vote now goes in the backup. It is marked, since it may also never have been chosen: unmarked, it would have been put into another disk's gap as history.

## Not done

There is no retention. If no server and no backup has some slot, the index stops there for good on a server that had not passed it: alarms go on, and that server answers 503 for later history.

## Starting with a long history

Neither the time to start nor memory grows with the history:

| verdicts | start until ready, cold cache | a wiped member votes | it has all history | its peak memory meanwhile |
|---|---|---|---|---|
| 1,000 | 0.03 s | 0.04 s | at once | 17 MB |
| 1 million | 0.03 s | 0.04 s | 6 s | 54 MB |
| 7 million | 0.03 s | 0.10 s | 26 s | 56 MB |
| 100 million, in 200 regions | 0.17 s | 0.13 s | 9 minutes, at 640 new verdicts a second | 83 MB with no new verdicts |

Both grow with the checkpoint, which also holds recently ended attacks. With 4,096 of those in each of 200 regions it was 16 MB: a start took 0.5 to 2.4 s, a wiped member voted after 1.2 to 1.9 s, and a server used about 320 MB, with peaks of 450.

These are from loopback on a busy AMD EPYC VM, of 32 cores or, for the last row, 8. Each slot had one verdict, and starts are medians of seven. To make such a history, run
`cargo run --release -p floodwatch-repair --example preload -- server-s0.toml 7000000` for each member.

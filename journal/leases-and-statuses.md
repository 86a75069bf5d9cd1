# From findings to verdicts, leases and statuses

The code is `crates/node`. This is as of 0.3.0: [attack-records](attack-records.md), [one-time](one-time.md) and
[one-cursor](one-cursor.md) say what has replaced its alarms, its time and its cursor. Seeds are those of the simulator as it was when the bug was found.

## What is owed is a function, not a queue

The first design keeps each finding "until a recorded alarm overlaps it". Read as a queue, that means
deleting a finding when an attack verdict is learned. I dropped that on paper: a server that catches up
passes through old attack verdicts, and would delete a later flood that only it saw.

So a region holds its floods as intervals, and the next verdict is worked out from them and the ledger's
head each time. A flood is owed an alarm if the head is a clear and the flood was seen after that clear's
epoch. A proposal names the slot after the head, so a stale server loses the slot, learns the winner and
thinks again. Ghost alarms need no rule of their own.

Two consequences that I had not foreseen:

- A held alarm is dated by its first flood but names the targets of all that waited with it. The audit
  called those innocent (3 of the first 3,000 seeds). Dating it by the last target instead would have made
  an alarm look as if it was decided in the middle of an outage, so the audit was changed: a target is
  innocent unless its flood began before the verdict was shown.
- If every vantage's clock is set back, the head's epoch is in their future and would hide all floods
  until they caught up. A clear in the future therefore covers only floods whose leases have run out.
  My first version of this could raise an alarm but never clear it; a unit test showed that.

I first had members relay fresh attack findings to each other, so that one member that could not hear a
judge would not clear its alarm. The ledger made that needless: a clear needs a majority that each want one.

## A first clear is recorded

A region with no verdict could read clear with a null `seq`, and I wrote that first. The audit, written
separately, took a null `seq` to mean unknown. That is the simpler rule for every client, and it costs one
verdict for each region, so verdict 1 is now a clear.

## No blink at either end of a flood

At the onset the judge stops finding calm some milliseconds before the alarm is recorded, and at the end
it finds calm 2 s before the clear is. Showing only "head and finding agree" would read unknown in both
gaps: 2 s in every 5 s flood cycle, against a target of 99.9% availability. So a clear keeps its lease for
500 ms after a flood is seen, and an open alarm stands on calm findings too.

## Time

The question was how a server whose clock is 5 s wrong can still end leases on time, and still serve.

| tried | result |
|---|---|
| Wall clock only | Rejected on paper: 5 s behind stretches every lease by 5 s. |
| Wall clock, but never before the newest report's stamp plus monotonic time since (the *floor*); and the floor alone if the wall is over 2 s ahead of it | 2 of 30,000 seeds (22515, 15502): a restarted server got a stalled link's old findings and no newer ones, took its right clock for wrong, and vouched for a status that had ended 1.7 s before. Late findings and a fast clock look the same. |
| The floor, and the latest peer's clock whenever ours is 1 s ahead of all peers' | 1 of 30,000 (4296). I had argued that a server whose peers are all 1 s late has no quorum. But one peer's read answer arrives before its next news, while another's backlog is still draining. And in 4 more, a server whose clock was behind told readers the floor as the time, 700 ms late, so they kept a dead lease. |
| **The floor; the median of all clocks if ours is behind it; and the median if ours has been 1 s ahead of two or more peers for 500 ms** | 1 of 30,000 (14130): a sole member with a wrong clock whose only peer was cut off. Nothing there knows the time, so that is a stated limit. |

That last rule had a hole, which the independent check found on real processes: of two servers, one 5 s ahead
made both read unknown (availability 94.6%, not measured by me), since the later of two clocks won. The
simulator had missed it because it excuses every fault when there is one member. Now a clock within a second of
its own judges' last finding votes twice. My first try gave the second vote for having made a finding lately,
which a clock that has just stepped has too: 97.4%.

The asymmetry is the lesson: moving time forward is always safe, so it is done at once and on weak
evidence. Moving it back needs a majority and patience. The floor is kept for each region, so that one
site with a wrong time source cannot void the other regions' leases.

The quorum lease never needed any of this. It runs on the monotonic clock from the moment that a read
began, and is turned into `valid_until_ms` from the floor, which can only be early.

## Reads

A server with no quorum could answer "unknown" at once. I kept the 700 ms wait, for a reason found on
paper: a stream that starts from an instant "unknown" could next be confirmed by a round that began before
its request, and so start behind what its reader had seen elsewhere. With one rule (a read either finishes
or times out, and a timeout ends the lease) that cannot happen.

## Streams pull

The usual shape is a broadcast channel with a bounded queue for each subscriber, and a disconnect on
overflow. Here the node publishes one immutable feed, and each subscriber compares its cursor with it. There
is no queue to overflow, live delivery and resuming are the same code, and JSON and the cursor's text are
made once for all subscribers that are in step.

The cursor spells region names. Hashes would shorten it (from about 500 bytes with 64 regions), but names
can be read in a log and cannot collide.

A new stream on a server without a quorum gets no cursor at all. Starting it from the server's own heads
would replay a wiped server's whole catch-up as news.

## Cost

In a profile of 15 servers, 64 regions, 100,000 vantages and 1,000 readers (recorded by the drill's
author, read by me), no function of this crate was above 0.05% of the machine's CPU. I left it there.

What does cost is waking up for peers' messages. With 15 servers, 64 regions and 768 vantages, all servers
together took 1.53 and 1.44 cores with news each tick, and 1.24 and 1.25 with news every second tick
(alternating runs, on a busy machine). I kept each tick: the saving is 3% of the budget at full size, and
would take 50 ms from leases that are already short when most reports are lost.

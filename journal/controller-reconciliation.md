# The controller's reconciliation

## The problem

Two demands pull apart. A ticket system wants every verdict, in order. A router wants only the present: replaying a
day of old floods into BGP would be an outage of its own. And a crash at any point must neither strand a diversion nor
miss one.

## Options

These were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| One durable queue of actions, with a cursor for each output | A stuck output makes the queue grow without bound. Worse, a queued release is an old decision: the receiver comes back ten minutes later and withdraws a route in the middle of the next flood. |
| No state: work the routes out from recent history | How far back is enough depends on how long the controller was down, and on limits that may have changed. It cannot know what it has left to withdraw. |
| Ask each output what is in force | Commands and webhooks cannot say, and ExaBGP's table does not tell our routes from others'. |
| **A worker for each output, which derives the next event from what should be in force** | Chosen. |

The ledger is the queue, so a worker stores only its last verdict for each region, and its claims: prefixes that an
attack named and that it has not released. Every retry is decided afresh. The price is two streams for each output, and
that outputs at `max_routes` may choose different prefixes.

## Decisions

- **Sync before diverting.** Acting first would save a sync, and replay would rebuild the claim. But it would not
  restore the count against `max_routes`, and a region's first cursor would be missing. If the sync fails we act anyway.
- **The hold counts calm that was seen,** not time since the clear verdict. Otherwise 299 s of unknown and one second of
  clear would release a route. It is not stored, so a restart holds for longer, never for less.
- **The hold is for each prefix,** not each region. A region that is always under some attack would never release old
  targets, and they would fill the cap.
- **Check the length, then cut to the allow list.** The other order turns 0.0.0.0/0 into every prefix that we own.
- **Release what we never diverted.** If a twin diverted a prefix while we were down, and then died for good, nobody
  else will.
- **Watch for a restored ledger.** A cursor at #8 would ignore a restored cluster's new #6, in silence. Every 2 s the
  feed checks, by a linearizable read, that the ledger still holds the last verdicts seen. Keys hold the epoch for the
  same reason.

## What I got wrong

The first version retried the most pressing event until it went through. Writing the manual showed the fault: a scrubber
that rejects one prefix would block every other. Pauses are now kept for each key. The first form of that fix still let
two hanging deliveries take all the time between them, so failed events now go last, in turn.

## What a review found

| fault | options | fix |
|---|---|---|
| A verdict that an output always rejected blocked all its later diversions. | Skipping the verdict breaks "every verdict". A second worker for reports doubles the streams, and runs a user's command twice at once. | The cursor moves on, and counts the verdicts that it still owes. The oldest 1,000 of a region are in memory, and the rest in the ledger. A retry that hangs gives way to a new diversion. |
| A slow twin's late release left a flooded prefix bare for up to 60 s. | A fresh read before each release only narrows the race. A count of announcers in the relay strands a route when its controller dies. | The relay drops a withdrawal with an older epoch than the route's. For receivers that we do not control, repeats start after 1 s and double, at the cost of six more events a diversion. |
| A restored ledger that had grown past the cursor went unnoticed, and `watch` never recovered from any restore. | Believing a lower `seq` on a stream would let a lagging server take a reader back. | One check in the feed, for both: does the history still hold that `seq` with that epoch? Only then does a region start over, after a notice. |
| A stream cursor that is not ASCII (found by fuzzing), or that a server refuses as too long, failed every reconnection. | | It is dropped, and the feed fills the gap from the history. |

Verdicts now arrive while an event is in flight, so an acknowledged release must not end a claim that was renewed
meanwhile. My first rule kept any claim that a region still wanted. A region that the cluster has dropped wants its
prefixes for ever, so it diverted and released without end, and an existing test hung. The rule is now "named since
the release was chosen".

## What the other programs really do

From ExaBGP 4.2.21's source as Debian ships it, and Alertmanager's `api/v2` and in-memory provider:

| found | so |
|---|---|
| ExaBGP exits if a helper is spawned more than 5 times in about a minute, and kills helpers when it stops. | The controller is not the helper. A relay is, and the end of its connection signals a restart. |
| ExaBGP's writes to a helper block its only thread. | The relay always reads. |
| `done` and `error` do not name their command. | One line is in flight, and a connection whose answer is late is thrown away. |
| Pending updates are grouped by attributes, so a bare withdrawal could be sent after a later announcement. Read, not reproduced. | Withdrawals carry the announcement's attributes. |
| Alertmanager resolves an alert with no `endsAt` after `resolve_timeout`. | A dead controller would look like the end of the flood, so alerts end a week ahead. |
| With `endsAt` and no `startsAt`, it starts the alert at its end. | Both are sent. |
| It keeps alerts in memory only. | Open alarms are repeated. |

## Evidence

A property test plays 2,000 random runs of verdicts, unknown spells, lost requests, lost answers and crashes. It demands
no release under attack or unknown, no more routes than the cap, every verdict in order, and no route left at the end.
`tests/readers/` kills the real ExaBGP, BIRD, Alertmanager and controller in turn, and reads the result from BIRD and
Alertmanager.

The property test found one bug, on its fourth run after retries became independent. While a verdict waited for its
retry, a prefix whose own region had gone calm was released, though another region's alarm, not yet read, named it. The
old order of events had hidden this. Now nothing is released while any open alarm is unread.

## Many regions at once

The independent check saw 20 to 30 ms for each event on a busy disk, and the suspect was a sync for each. It was not that.

A drill flooded every region at the same instant, each on its own /24. One controller had two outputs: a two-line bash script,
and a webhook in Python. The table has the longest time from a verdict's arrival at another reader to its `divert`. For a slow
disk, a preloaded library added 12 ms to each of the controller's syncs. These are single runs of the `dev` profile, on the
32-core VM at a load of 27 to 45, and every target was diverted in each.

| regions | webhook, before | after | after, slow disk | command, before | after | syncs, for both outputs |
|---|---|---|---|---|---|---|
| 8 | 13 ms | 13 ms | 61 ms | 40 ms | 47 ms | 10 |
| 32 | 36 ms | 31 ms | 75 ms | 156 ms | 154 ms | 10 |
| 200 | 450 ms | 166 ms | 185 ms | 925 ms | 804 ms | 14 |

- **Syncs are shared already.** All that arrives during one save is in the next.
- **A command costs what the command costs.** The script took 4.1 ms a run from a shell loop, which is the whole of its
  804 ms. The check's own hook starts several programs and appends to a file: 8.5 ms a run on that day's disk.
- **Choosing the next event was ours,** and showed only at 200. It reviewed every region, searched the statuses for each claim,
  and made the key of every pending event. Look-ups and an early stop cut the process's CPU time from 5.8 to 3.9 s a run, and left
  the review. Now admitted diversions go out back to back until news comes. Two more pairs of runs at 200 gave the webhook 442
  against 120 ms, and 568 against 386 ms.

Running commands side by side would shorten the rest. It was not tried: the docs promise one at a time, and a script that edits a
router's configuration may rely on that.

## Timing the whole path

`crates/controller/examples/sflow_to_command.rs` plays routers into real vantages and stops the clock in the
controller's command. On a busy 32-core VM the median was 73 ms with 12 vantages (12 floods, at most 85 ms) and 83 ms
with 50 (10 floods, at most 97 ms).

With 100 vantages, five runs of 8 floods gave medians of 76 to 80 ms, and at most 90 ms.

**A wrong target is still possible.** Early runs at 100 diverted a calm /20, and so did one of three runs before the
rule for wide prefixes was tightened. The five runs above came after, and were clean. But they lagged by under 100 ms,
so I stopped the example's sender with SIGSTOP for 80 to 500 ms, after every 1.3 s. Four runs at 12 vantages were clean,
and one at 100. The other at 100, with stops of 150 ms, recorded `syn on 198.18.16.0/20 198.19.7.0/24`. Only the /24 was
flooded, and the /20 got no SYN at all.

The likely cause, from reading the code: the example's calm traffic goes wholly to one /20 for 32 ms at a time, at every
router at once, so a sender that catches up puts a real burst on it. A vantage names prefixes by their part of the excess
packets, of whatever class, and the first alarm rests on some 60 ms of them. Real traffic is seldom so much in step, but
the price is a bystander diverted for the hold time. Two cures are untried: counting only packets of the flood's kind
towards a target, and asking that a second target be busy in most slots of the window.

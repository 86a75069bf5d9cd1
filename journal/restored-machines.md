# Noticing a restored machine

The code is `clocks.rs` in the log's crate. It is checked in virtual time only, not yet on a hypervisor.

## The problem

A machine restored with its memory keeps its incarnation and forgets its votes. With a peer that missed those votes, it gave one number to two verdicts.
Nothing inside it shows that. Only its monotonic clock has lost time against the others'.

A false alarm is not free. With one of three members dead and not yet fenced, a needless recovery stops the ledger.

## Options

| option | verdict |
|---|---|
| Peers echo the last message that they saw. | By reasoning: the peer that matters was cut off, and saw nothing. |
| Recover after any long gap between one's own ticks. | By reasoning: a restore shows no gap, and a stopped process does. |
| Drop messages over a fixed age. | By reasoning: it starves slow links, and misses shorter restores. |
| **Each message says how far the receiver's clock must have got.** | Chosen. Delay only lowers that figure, so it has no false alarms from links of 1 ms to 3 s. |

The figure is reckoned from the latest stamp, not the best. Otherwise a clock that chrony slews by a twelfth would drift past any slack within seconds.

## It took three parts

Each has a planted bug, and a schedule on which it alone changes a shown slot.

1. **The machine checks its own clock** (`NoClockCheck`). That is enough for three members with one fault.
2. **Peers drop its late messages** until it echoes a newer stamp (`BelievesLateMessages`). Among five, its promise alone lets two others vote, before it has heard anyone.
3. **Figures travel second-hand** (`FirstHandClocks`). Two members that restarted while cut off from it have nothing to compare with. They get its figure from those who welcomed it, as they get its incarnation.

My first version of the third kept the first two processes heard under each incarnation. A restarted member passed on its own forerunners' figures under its new number, those filled both places,
and the live process went unwatched: 11 of 4,000 random runs changed a slot or read stale. Now only the process that took a number is recorded under it.

A member that finds itself outnumbered used to take the next number at once. With old memory that number may have been used, so it now starts from the first round.

## What it does not catch

- A restore that loses less than 0.2 s and a round trip, or a hypervisor that moves the monotonic clock forward over the gap.
- Most members restored together.
- Votes that lay unread in the restored machine's socket buffers. They look fresh, and only a round trip for each commit would tell.

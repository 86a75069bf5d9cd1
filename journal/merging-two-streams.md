# Merging two streams

## The problem

A reader must lose no time when a server dies, never show an older status after a newer one, and stop showing "clear"
when nobody vouches for it. The first two are easy: follow two servers, keep the highest `seq`, and show only a status
that carries it. The hard parts were the clock and the gaps.

## Whose clock ends a lease

`valid_until_ms` is true Unix time, and a reader does not have that. The options were weighed by argument; only the
last was built. Its figures are from `crates/client/tests/board.rs`, in virtual time.

| option | why not |
|---|---|
| Compare it with the reader's wall clock | An hour behind, a dead feed reads clear for an hour. An hour ahead, nothing is ever known. |
| Count `valid_until_ms - now_ms` from the event's arrival | It needs no clock, but an event that sat in a socket buffer, during a pause or a partition, gets a whole new lease. That is just when a false clear does harm. |
| The median of the reader's and the two servers' clocks | It has no answer with one stream left. |
| Tie the server's first stamp to the moment of the request | Safe, but each lease of that connection then pays for the TLS handshake and a slow first answer. Under heavy loss leases are short already. |
| **A floor from the promptest event, with the wall clock believed only just above it** | Chosen. |

No event arrives before it was written, so the promptest stamp, carried forward by the monotonic clock, is a floor under
the time. The reader's clock is clamped between that floor and 250 ms above it (or the first answer's delay, if longer).
For a lease that ends at 900 ms, on a stream with 20 ms of delay:

| reader's clock | turns unknown at |
|---|---|
| right | 900 ms |
| an hour behind | 920 ms |
| an hour ahead | 670 ms |

A status that arrives 4.75 s late is unknown at once. Three details came from asking what a wrong *server* clock does:

- A stamp from a clock that is behind would stretch leases. No lease exceeds 1 s, so the longest lease in an event, less
  1 s, is a second floor. With both clocks an hour behind, the 900 ms lease ends at 1,000 ms.
- A floor only rises, so one stamp from the future would blind the stream for good. Stamps past every lease in their
  event are ignored, the floor runs slow by 1 part in 2,000, and a stream that seems 500 ms late is reopened.
- `Instant` stops while Linux sleeps. The reader uses `CLOCK_BOOTTIME`.

## Gaps

My first plan was to pass on each verdict that was newer than the last, since each stream is gapless. That is wrong:
the streams start at different points. If one starts at #5 and stalls, and the other starts at #7, the merge jumps from
#5 to #8. So the streams are only the quick way, and `Feed` reads the history whenever a status or a verdict shows a
region to be further on. The same rule resumes the controller from its stored `seq`, covers a cursor that a server
refuses, and bounds memory: what does not fit in the queue is dropped and read later.

A resumed stream sends the missed verdicts *before* its first status. A controller would take an hour-old attack for the
present, so `Feed` holds such verdicts until a status has said where the end is.

## Smaller choices

- `sse-stream` parses the events: it takes a stream of bytes and leaves reconnecting to us, which must change server
  and keep the cursor. It sets no limit on an event's size, so we count the bytes that we give it.
- A verdict arrives just before its status, and between the two the rule says "unknown". `watch` puts off its next
  reading for 20 ms after a verdict, so that the table does not blink.
- A server that is cut off still talks, so silence is not the only reason to leave. With five servers both streams could
  sit on the minority side for ever. A lane leaves a server that has confirmed nothing for 1 s.

## Seen on a real cluster

Three servers, 200 vantages, on a heavily loaded machine. With one followed server paused at a flood's onset, `watch`
printed the alarm from the other, before it had noticed the stall. With all three killed in mid-alarm, every region read
unknown 0.85 s later, the alarm still in sight, and no verdict was repeated or skipped after the restart.

## Servers that have fallen behind

Servers whose machines were all paused are behind the time, and a reader cannot tell that from its own clock being ahead. So a `clear` needed a second witness: the reader's clock agrees, or the lease's reports are newer than
the stream. The simulator broke both, about once in 200,000 seeds.

| seeds | what happened | now |
|---|---|---|
| 1660646 | Reports that had queued during the pause were dated by their arrival, 60 ms after the stream's first stamp. They passed for new, 2 s late. | They must be 250 ms newer. A reader with a wrong clock reads unknown for one more status. |
| 3216016 | The only member's clock was stepped back, and its leases moved on a little. The reader's clock was right, and had agreed with the servers a second before. | While a server confirms it, the reader's clock sets a floor, which the monotonic clock carries on. Past both, no `clear` is shown. |
| 1806268, 1378173 | A woken server's old stamp met a reader whose clock was slow by about the pause, on a stream that had no floor yet. | Agreement counts only if the server has not gone back since its last stream. |

Each floor can be wrong, if clocks were ahead together, so each blocks only one of the two witnesses. The reader then recovers by the other. One floor for all streams would have been simpler, but one fast server would blind the rest.

A new reader, beside servers that are behind and go on taking fresh reports, still cannot tell whose clock is wrong. It shows `clear`, and the reports behind it are fresh.
No rule in the reader can mend that. Servers that are 5 s behind a right reader send it the same bytes, at the same readings of its clocks, as right servers send to a reader that is 5 s ahead.
The second must be shown its statuses, and an alarm at once. Only a third clock could tell the two apart.

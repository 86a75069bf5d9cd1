# One cursor, and what a stream costs

The code is `crates/node/src/{cursor,feed,subscriber,publisher}.rs`.

## The problem

A cursor of 0.3.0 listed every region's `seq`, and a subscriber caught up region by region, in the order of their names. On a link slightly slower than the verdicts, the
last regions never arrived. The cursor took about 500 bytes in each event with 64 regions, and could not tell a recovered ledger from its own.

## The cursor

It is now the ledger's identity, a slot and a place in it: about 45 bytes. One order serves every region, so none can starve. A subscriber holds no feed between two
writes, since 4,000 stalled ones would each pin another stretch of recent slots.

A subscriber that is behind never reaches the point where statuses are sent. So after 225 ms without one it gets statuses anyway, with unknown for the regions whose verdicts it still lacks. It gets
the next only after as many bytes of verdicts, or a very slow link would carry nothing else.

Old cursors are refused with the 409 that 0.3.0 documented for a recovery. Translating them would have needed the whole region-by-region reader, for one upgrade.

## Statuses are the cost

The choice here was [later reversed](large-fleet.md#verdicts-wait-for-their-status).

Each verdict changes a `seq`, a reader shows unknown until a status names it, and a status event lists every region: 9 KB for 64. One event for each of 135 verdicts a second would
be 1.2 GB/s for 1,000 readers (worked out).

| option | |
|---|---|
| List only the regions that changed | Smallest, but a client of 0.3.0 takes a missing region for a removed one |
| Hold verdicts back, and send them with the next status | Adds up to a tick to the time to alarm |
| **Send verdicts at once, and pace the events that only move a `seq`** | At 0.7 ms for each region listed, with a burst of four. A change of status is never paced |

Measured on real servers, at opt-level 2 on a busy shared machine: 64 regions, and 1,000 readers all on one server. The second column is another server, with none.

| verdicts a second | cores with the readers | without | sent |
|---|---|---|---|
| 0 | 0.15 | 0.04 | 46 MB/s |
| 17 | 0.44 | 0.11 | 184 MB/s |
| 135 | 1.43 | 0.29 | 294 MB/s |
| 484 | 2.14 | 0.74 | 682 MB/s; no stream was closed |

At 135 a second that is about 8 µs for each write, half of it in the kernel. Only fewer writes would lower it, which means holding verdicts back.

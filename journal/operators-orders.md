# Operators' orders

## The problem

An order must be durable, name its giver, expire, and reach every controller, also one that is down. The floor must see what was done. And a release must not
leave the customer unprotected afterwards. All options here were weighed by argument.

## Where things live

| | chosen | others |
|---|---|---|
| Orders | An entry of the log. The state keeps the last 4,000 and all that stand | In each controller: one that is down misses it. In the configuration: a revision for each click. |
| Reaching controllers | They read the standing orders every 250 ms | An event in the stream would be quicker, but needs the snapshot, cursor and replay logic of attacks again, in every client. A list that replaces the last has no gap to mend, and expiry needs no clock in the controller. |
| What was done | Controllers report to every server each second, and keep their last 2,000 withdrawals | In the log: thousands of entries in the path of verdicts, written with a reader's token. |

The price of the last: a server knows only the reports that it got itself. It [keeps them on disk](bugs/restart-forgot-a-dead-controller.md), so a restart forgets no controller that is down.

Any member may propose an order, and the command tries the next server after a failure, so an order has a nonce and only the first counts. A member drops one that no quorum
has taken in 5 s, so that a blackhole does not appear long after its giver was told that it failed.

A later order for a prefix [no longer ends a diversion](bugs/refused-order-ends-diversion.md), and [expiry is an entry of the log](bugs/slow-clock-revives-orders.md).

## What a release means

| option | fault |
|---|---|
| Withdraw once | The open attack asks again at once. |
| Exempt the prefix until told otherwise | Someone forgets, and the next attack meets nothing. |
| Cover the attacks that began before the order | An attack is dated by its flood, and cached flows record it up to a minute later. It would be released unseen. |
| **Cover the attacks that were recorded before it, for an hour** | Chosen. The order carries each attacked region's `seq`. |

`release --all` must also stop new routes, or a controller that is misbehaving would refill the table. It too ends after an hour.

After a start or an outage the controller gives the orders up to a second before it acts on the open attacks. Otherwise it would announce, for a moment, what was paused while it was away.

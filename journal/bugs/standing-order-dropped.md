# An order that stood was dropped after 4,000 later ones

**Found by** three independent tests, of the ledger, the limits and the API, each run by a model.

**How it showed.** A `release --for 7d` left `GET /v1/orders` once a robot had given 4,000 acknowledgements, and the controller blackholed the customer again.
Separately, 60 diversions that were sent at once passed the limit of 1,000, while one that only replaced another was refused there.

**Cause.** The state made room by dropping the oldest order that was no standing diversion, blackhole or pause. And the limit was checked only by the server that took the
request, against the orders that were already committed.

**Fix.** The state holds the last 4,000 orders, and every older one that has not ended, been recorded as expired, lost its attack, or been repeated. Limits count subjects, for
each kind, and the log checks them as it applies an order. So a flood of one kind takes no room from another, and an order that ends or replaces another always fits. A refusal
is remembered by nonce and date, since any member may propose the same order later, when there is room again.

New rules must not change what an old log means. Servers start from different checkpoints, and would then disagree. So the first proposal of this release begins with
`Entry::Format3`, and entries before it keep the old rules. A checkpoint keeps its old parts byte for byte, and gains one.

**What did not work.** Checking the limit as a proposal is put together needs no change to the state. I dropped it on paper: the giver could be told 409, and another member
still get the order in.

**Cost.** Format 3. Applying an order walks the kept ones a few times; that was not measured apart. An order that 0.4.0 has already dropped does not come back.

**Test.** `crates/record/tests/orders.rs`, and `orders_that_are_given_at_once_do_not_pass_the_limit` in `crates/node/tests/node/orders.rs`.

# A new reader beside servers whose clocks are all behind

A review called this [limit](../docs/limits.md#the-ledger-and-its-readers) curable: the reader sees that the clocks disagree, and could read unknown. This was argued, not built.

## No rule can tell the two cases apart

Take any run A in which the servers' and collectors' clocks are right, and a new reader's is D ahead. Run B is the same run, begun D later by the true time, with every clock reading as in A. In B the reader's clock is right, and all others are D behind.

No machine reads the true time. So each sends the same bytes at the same readings of its wall and monotonic clocks, and the reader shows the same in both. That holds for any question that it could add, such as a challenge with a nonce, and however long it waits. Only a clock from outside differs, and then that one can be wrong with either side.

## Reading unknown in both breaks a promise

In A nothing ever changes, so the reader would read unknown for ever. The manual says that [a wrong wall clock does not matter](../docs/clients.md), and [when such a reader shows `clear`](../docs/api.md#statuses). The shared cases "a reader an hour ahead is early by 250 ms" and "a wrong clock delays no attack" hold the commands, the controller and the page to that. A wall whose laptop is 2 s fast would show no status, and such a controller would end no hold.

A is one wrong clock, on a machine for which [the promises](../docs/promises.md) assume nothing. B breaks two of their assumptions: that most members' clocks are right, and that the collectors' are.

## What the reader does show in B

Its `clear` rests on fresh reports. It waits for a lease that ends 1.25 s after the stream's first stamp, so the reports were stamped after it connected. Only `valid_until_ms` is wrong, by D, as a date. An alarm is shown at once. If its servers have just woken from a pause, it can be old, for at most the rest of one lease.

A reader whose clock had agreed with the servers earlier does have a witness, and [reads unknown](merging-two-streams.md#servers-that-have-fallen-behind).

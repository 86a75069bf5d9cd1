# Two withdrawals had one key

**Found by** an independent test of the controller, run by a model.

**How it showed** After `release --all` and `resume` in a flood, a receiver that skips known keys skipped the last release.

**Cause** A key was made of the cause and the prefix, and one cause can put a route in force many times.

**Fix** Only the withdrawal at the end of a hold or order has the plain key. An earlier one adds the order that caused it, or else the time when the route got its place. That is saved with the first try.

**What did not work** I first took the number of any release that covered the claim. The reference model found at seed 57 that a reload then used an old release's key again. Now only an order that has just arrived gives its number. At seed 14224 it found that an order's route could end under the cause of a paused attack, and so use up that attack's last key. A route now remembers that its cause may ask again.

**Cost** A withdrawal for a budget, a reload or another action has a different key from each controller.

**Test** `each_withdrawal_of_one_attacks_route_has_its_own_key`. The reference model also plays a receiver that skips known keys.

# A route from a full disk outlived its release

**Found by** an independent test of the controller, run by a model.

**How it showed** A controller with a full disk blackholed a host and crashed. The host was released, and the controller started while the attack was open. The route stayed for good.

**Cause** The sweep left out open attacks, trusting that they would be announced again.

**Fix** Every attack that is open at a start counts as unseen. What it may have earned is withdrawn at once if an order releases it, and otherwise when its hold ends.

**What did not work** Nothing else was tried.

**Cost** After a restart a receiver can get withdrawals of what was never announced. Routes for unconfirmed floods, or under rules that have changed, are still lost in a crash on a full disk: the ledger has no word of them, and the only other choice is not to mitigate until the disk has room.

**Test** `what_was_announced_on_a_full_disk_and_released_meanwhile_goes_at_the_next_start`. What remains is `known_bug_an_unconfirmed_flood_on_a_full_disk_is_forgotten_in_a_crash`.

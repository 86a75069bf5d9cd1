# A new disk forgot a former customer

**Found by** an independent tester.

**How it showed** Within 11 minutes of a customer's removal, a member got a new disk. It then had none of that customer's last traffic, and a total that was too low, and never mended that.

**Cause** The member fetched the steps that the collectors still held, and dropped the accounts that were no longer listed, as it must for a lying vantage's. Its rows had the same rank as the peers' whole ones, so no copy replaced them.

**Fix** A step from which an account was dropped ranks one lower.

**Still open** The step in which a customer is removed is added up without it on every member. A lying lone vantage can lower every member's rank alike, which brings the old race back.

**Test** `a_step_that_is_fetched_again_without_a_former_customer_ranks_below_the_first_one`.

# Busy senders were never replayed

**Found by** an independent tester.

**How it showed** The floods of an outage were never recorded while the senders filled their budgets.

**Cause** A replay gave up a sender that was slower than real time, within its lead-in, and each later try began in the same place.

**Fix** [Missed time is a debt](../missed-time-is-a-debt.md). A ring may come eight times more slowly, and gets half of the budget.

**Test** `senders_that_fill_their_budgets_replay_an_outage_of_20_s_within_80`.

# One new attack released eight victims

**Found by** an independent test of the clients, run by a model.

**How it showed** A receiver answered 503 for 2 s while the budget was full.

**Cause** Each failed withdrawal marked another route to go. They were taken back only if nothing was queued, and the first to go was itself queued.

**Fix** A route is taken back as soon as nothing in the queue outranks it.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `one_new_attack_costs_one_route_though_withdrawals_fail_for_a_while`.

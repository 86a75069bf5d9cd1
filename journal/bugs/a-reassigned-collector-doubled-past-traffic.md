# A reassigned collector doubled past traffic

**Found by** an independent tester, on 0.8.0, in plain use.

**How it showed.** One revision gave one collector of a pair to a new cell. The last 11 minutes of every customer's traffic then read twice the truth, on every member and for good.

**Cause.** After a change of collectors, a server fetches all the steps that senders still hold. A statement said how many routers it counted, but not which. So the moved collector's old statements passed for the new cell's, and were added to its former twin's. The sum had more routers than the true row, and so replaced it.

**Fix.** A statement names its lowest router, and counts only for the set that this router is in now.

| option | why not |
|---|---|
| The collector forgets its statements when a router leaves | A server takes the revision first, and has fetched them by then |
| A digest of all the routers, which must be equal | Each added router would void the steps that are not fetched yet, which are true but for that router |

**Test.** `a_collectors_statements_of_its_former_routers_do_not_pass_for_its_new_ones` in `crates/evidence/tests/evidence/customers.rs`.

# Routes were sent that no later start could find

**Found by** its author, who kept it as a limit after [a first fix](full-disk-lost-routes.md).

**How it showed** After a crash with a full disk, routes of unconfirmed floods and of rules that had since changed stayed for good. So did those that damage took from the state file. Reading the code showed two more: an order that had waited for its place, and a blackhole that had replaced a diversion at a command, which then got only `release`.

**Cause** The ledger stood in for the unsaved state. But it has no unconfirmed flood, and was read by the new rules.

**Fix** Nothing is sent that a start would not find. The state has the rules, and a start or a reload withdraws what only the former rules gave for anything unseen. Only what an open attack or an order asks for, under saved rules, goes before it is saved. A start adds to the old file, so it can use the space that is set aside there. `routes.jsonl` has the routes once more.

**What did not work** Waiting for the disk in every case is simpler, but lets a broken disk stop all mitigation. I weighed reading the routes back from the controller's reports at the servers. Those come after the route, go by a name that may change, and can be stale.
I first trusted a standing order to be announced again. Random histories with a full disk showed at seed 8383 that it may lie beneath a later one until it ends.

**Cost** The state has version 4. While it cannot be saved, unconfirmed floods are not diverted, and changed rules or a first start put nothing in force. The copy takes 16 MiB more. A reload can send withdrawals for routes that were never announced. An unsaved route still stays if its output is replaced, undrained, at the start after the crash, since nothing then leads to its receiver.

**Test** `an_unconfirmed_flood_is_diverted_only_once_that_is_saved` and the four after it, `a_start_that_can_make_no_new_file_adds_to_the_old_one_over_a_broken_line`, `no_crash_on_a_full_disk_leaves_a_route_behind`, `no_damage_to_the_state_file_takes_a_route`.

# Routers in maintenance raised an attack through a server that was cut off

**Found by** an independent test of the ledger, run by a model.

**How it showed.** One server was cut off, and two routers were put in maintenance. They alone then showed a flood. When the cut healed it was recorded, and diverted.

**Cause.** Only judges applied the schedule, each from its own server's copy of the ledger. Nothing held a kept flood against it later.

**Fix.** A schedule is recorded with its date, and the state remembers each router's last four absences. News says which schedule its server knew. A flood is dropped if, without
the routers that were out for all of its time, no more show it than may lie. Routers that it does not list are taken to be those that went out by a later schedule.

**What did not work.** Holding it against the windows that are open now needs no dates. It fell on paper twice: the window may be over before the cut is, and a flood from before the
window is real. My first version trusted whatever a judge said once its node had the schedule. That passed in virtual time and failed on real processes, where the judge
runs on another thread and speaks once more. Listed routers are now always checked, and a judge is taken to know a schedule 250 ms after its node.

**Cost.** A new kind of entry, and a byte in each message. A flood on whole links lists no routers. So one that only a cut-off judge saw is dropped if it had no more witnesses than
f and the region's routers which went out meanwhile.

**Test.** `routers_in_maintenance_raise_nothing_through_a_server_that_was_cut_off` and the two after it, in `crates/node/tests/node/covered.rs`.

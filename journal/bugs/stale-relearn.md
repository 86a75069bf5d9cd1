# A paused server replayed `relearn --force` in a later flood

**Found by** an independent test of the ledger, run by a model.

**How it showed.** An operator forced a cell to relearn in calm traffic, while one server was paused. A flood began, the server went on, and the flood became the links' normal.
The region read clear for as long as it lasted.

**Cause.** Each judge dated the order by its arrival. Collectors tell orders apart by their dates, and took it for a new one.

**Fix.** The order carries the time at which it was given, from the node to the collector. A judge repeats it until 10 s after that.

**What did not work.** Having the node drop old orders fell on paper: a machine that was paused with its clocks does not know that they are old. A judge answers only pages whose stamps
agree with its clock, so there the time is known to be right.

**Cost.** An order that reaches a judge over 10 s late is not carried out.

**Test.** `an_order_to_relearn_keeps_its_date_however_late_it_comes` in `crates/node/tests/node/links.rs`, and the last test of `crates/collector/tests/reporting.rs`.

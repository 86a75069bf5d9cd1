# Calm web traffic was a null flood if the export had no TCP flags

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** With a template that lacks element 6, as pflow's and FortiGate's do, steady web traffic raised an attack on a whole /18.

**Cause.** A missing element read as 0, and TCP with no flags is a certain shape of flood.

**Fix.** A zero counts only once that process has shown, for that family, 16 more records with flags than without. Otherwise the packet is taken to
carry ACK, as nearly all do. The balance is there for switches that give flags only for the few packets that their processor forwards. It is kept
across a restart.

**What did not work.** ACK with PSH was considered, to mean any data. But bare acknowledgements would then be requests of one size, which is a shape
of flood too.

**Cost.** Through such an export a SYN flood looks like an ACK flood, and is named as one.

**Test.** `crates/flow/tests/all/missing.rs`: `tcp_flags_that_are_absent_or_left_zero_are_no_null_flood`.

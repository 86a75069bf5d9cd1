# Routers in maintenance raised attacks and held them open

**Found by** independent tests of detection and of operations, run by models.

**How it showed.** Two routers in maintenance showed SYNs to a web server, and an attack began. Three that were put in maintenance in mid-flood held theirs open.

**Cause.** The collector weighed them like any other. The judge only counted the listed entrances that were in service, and one ordinary SYN made a router an entrance. With more entrances than a claim lists, it could not even count.

**Fix.** A sender drops what those routers deliver, so it neither weighs nor learns it. Judges drop their rows. Until a note has told the sender, its finding counts only if the entrances in service pass the floor by their own figures.

**What did not work.** Refusing every finding that lists such a router was considered. A collector that gets no notes could then confirm nothing.

**Cost.** A router's baselines for destinations stand still while it is out. A new one starts to learn them when it comes into service.

**Test.** The four tests of maintenance in `lab/replay/tests/traps/revisions.rs`.

# A host's flood inside a carpet was recorded nowhere if it came through another cell

**Found by** an independent test of the core, run by a model.

**How it showed** A SYN carpet on a /24 entered through one cell, and an NTP flood on one of its hosts through another. No attack listed `ntp`, so a Flowspec policy let that flood through.

**Cause** A judge added a host's vectors to a carpet only from the tables of the group that confirmed the carpet. It withheld the host's own flood if any group confirmed a carpet around it, and a node dropped a flood that an open attack covered.

**Fix** A judge withholds a part's flood only if the carpet's sighting has all its vectors and, once that is recorded, its cells. A node adds the vectors and ports of a covered flood to each open attack around it, and its size in each cell that does not see the carpet.

**What did not work** The first fix for a host in a carpet was tested with one cell only.

**Cost** The judge tells of such a host for as long as it lasts. A carpet's size takes in 256 such floods at most.

**Test** `covered.rs` and `sizes.rs` in `crates/node/tests/node/` have the node's half. The judge's half was seen only on real processes.

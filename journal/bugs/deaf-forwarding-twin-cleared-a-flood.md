# A forwarding collector that heard less than its twin ended floods

**Found by** an independent test, run by a model.

**How it showed** In a split cell, one collector of a pair lost its exports, or got them 3 s late. Attacks ended in mid-flood, and the region read clear. An earlier campaign had once seen an attack end 2 s early, and the next pulse lost, when one collector stopped hearing its routers. We take that for the same bug by its trigger, without a trace. One replay of its seed with the fix lost no flood.

**Cause** The judge kept taking the excerpts from that collector, since it still spoke, and took the watermark from its twin.

**Fix** For each router, a sender is passed over while its twin misses clearly less, or is clearly less late.

**What did not work** On paper, separate tests for loss and for lateness. Each twin could then outdo the other.

**Cost** If the better twin dies, the other counts again after 0.25 s, and its calm after 1.2 s.

**Test** `a_forwarding_twin_that_hears_less_than_the_other_changes_nothing`.

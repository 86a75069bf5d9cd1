# A reload widened a confirmed blackhole

**Found by** an independent test, run by a model.

**How it showed** A confirmed /32 became a /24 when `length_v4` changed. A /28 that left `never` was blackholed at once.

**Cause** Approval was checked for the victim's own addresses, and the route was widened afterwards.

**Fix** The widened route is checked too. Its approved pieces stay in force, and the whole is proposed. A confirmation that comes before any proposal approves the blackhole as the rules of its time would send it.

**What did not work** Nothing else was tried.

**Cost** A new output with a wider length needs another confirmation. Diversions and Flowspec rules are still widened unasked.

**Test** `new_rules_widen_no_confirmed_blackhole`.

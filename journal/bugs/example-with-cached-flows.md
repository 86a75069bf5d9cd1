# With cached flows the example client never ended an attack

**Found by** an independent test of the readers, run by a model.

**How it showed** In a region of cached exporters the example printed an attack's beginning, and never its end.

**Cause** It acted only on a status with a lease, and cached flows never support clear.

**Fix** It also trusts a status that says `cached_only` and is under 1 s old, as the controller does. Step 4 of `docs/clients.md` says so.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `the_example_ends_an_attack_where_cached_flows_are_the_only_reason_for_unknown`.

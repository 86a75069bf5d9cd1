# In a region of cached flows an alert did not end if Alertmanager's clock was behind

**Found by** an independent test of the clients, run by a model.

**How it showed** With that clock 0.3 s behind, the alert kept firing, so the next flood raised none.

**Cause** Alertmanager ignores an end in its future, which the repeats mend. A clear was repeated only while the region read clear, and such a region never does.

**Fix** It is repeated wherever holds run.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_clear_is_repeated_where_cached_flows_are_the_only_reason_for_unknown`.

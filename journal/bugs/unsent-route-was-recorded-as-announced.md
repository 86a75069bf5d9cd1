# A route that no output took was recorded as announced

**Found by** an independent tester.

**How it showed** The only router was down, or the webhook answered 503, from before a flood until after its hold. The report then said "Mitigated 1 of 1, after 0.1 s", for good.

**Cause** A row had only the time at which it got its place in the budget, and every `withdrawing` or `withdrawn` row counted as having been in force. After a restart, a route that had only failed also read `announced` until its next try.

**Fix** A row has `taken_ms`, set at the first acknowledgement, and for BGP only once a session has carried it. Reports and actions go by that. See [the decision](../what-counts-as-protected.md).

**Test** `a_route_is_on_record_as_mitigation_only_if_its_output_took_it_during_the_attack` and `whatever_reads_as_protected_is_dropped_limited_or_diverted`.

# A search refused a region's name in the other case

**Found by** an independent test, run by a model. `?region=R0` got 404, though the manual allows either case.

**Cause.** Only customers' names were folded.

**Fix.** Servers and hubs look the name up among their regions before they search. An exact match comes first, since two regions may differ only in case.

**Test.** `a_search_takes_a_region_in_either_case`.

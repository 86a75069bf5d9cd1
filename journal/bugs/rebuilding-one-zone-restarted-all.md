# Rebuilding one zone restarted the readers of all

- **Found by** an independent test, run by a model.
- **It showed** as a `watch` that repeated a verdict of an untouched zone.
- **Cause.** A reader did not know which regions belong to which ledger, so it forgot all.
- **Fix.** Hubs' statuses say so, in `zone_regions`. That costs each region's name once more in each status.
- **Test.** `only_the_regions_of_a_rebuilt_zone_start_over`.

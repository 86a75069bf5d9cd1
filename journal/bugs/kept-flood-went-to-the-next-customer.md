# A kept flood was booked to its prefix's next customer

**Found by.** An independent test, run by a model.

**How it showed.** A prefix changed hands while its collectors were cut off. The new customer got an attack from before it held the prefix.

**Cause.** The verdict took the customer from the present list.

**Fix.** It takes it from [the version of the flood's onset](guard-change-lost-a-kept-flood.md).

**Cost.** As there.

**Test.** `crates/runs/tests/runs/outages.rs`: `a_kept_flood_is_recorded_as_things_stood_when_it_happened`.

# The upgrade from 0.6.0 lost a collector's peaks

**Found by.** An independent review, by a model.

**How it showed.** A GRE hub had been paused for ten minutes at the upgrade. It returned as an attack.

**Cause.** The migration stopped reading after the means, and 0.6.0 had added peaks behind them.

**Fix.** The peaks of rows, pools and lengths are migrated, and count for a week. The state has the number 4. Number 3, which only `FLOODWATCH_PIPELINE=runs` wrote, is set aside with a message.

**Cost.** 0.6.0 would have kept a peak for up to two weeks.

**Test.** `crates/tracker/tests/tracker/snapshots.rs`: `a_service_that_is_paused_at_the_upgrade_returns_as_no_flood`, on a file that the released 0.6.0 wrote.

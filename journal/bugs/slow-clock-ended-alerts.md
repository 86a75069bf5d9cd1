# A slow clock ended alerts before they fired

**Found by.** An independent test, run by a model.

**How it showed.** With the controller's clock 180 s behind, no `FloodVictim` fired.

**Cause.** `endsAt` went by the local clock.

**Fix.** An alert fires by the later of the local and the cluster's clock, and ends by the earlier.

**Cost.** None.

**Test.** `an_alert_outlives_the_clusters_time_though_this_clock_is_slow`.

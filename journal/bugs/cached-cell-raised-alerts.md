# A healthy cell of cached exporters fired three alerts for good

**Found by.** A deployment from the manual, by a model.

**How it showed.** `FloodwatchJudgeDeaf`, `FloodwatchVantagesMissing` and `FloodwatchRegionUnknown` fired while the cell's floods were being recorded.

**Cause.** A cell's gauges count an abstaining router as silent, and such a region is unknown by design.

**Fix.** A cell whose routers abstain is heard, unless they send nothing. The first fix took any abstention, and so silenced the alert for dead routers behind a live collector. The script of another find, which waits for that alert, showed it. The gauges `cell_slow` and `region_cached_only` tell the other two alerts what is normal.

**Cost.** None.

**Test.** `crates/server/src/deaf.rs`, and `packaging/prometheus/alerts.test.yml`.

# Repeated clears delayed Alertmanager's page

**Found by.** An independent test, run by a model.

**How it showed.** After a calm, a flood of 25 s never paged, and a long one did after 229 s.

**Cause.** A resolved alert also makes a group and keeps it alive, and `group_wait` counts only for a new group. Clears were posted at each start, and repeated for ever.

**Fix.** A clear is posted only if an alert may be firing, and repeated for 10 s. To stop the repeats alone would leave the clear at each start. The manual also gives a `group_interval`, for an attack that follows a real one.

**Cost.** At an Alertmanager whose clock is over 8 s behind, an alert ends only when it expires, within two minutes.

**Test.** `a_calm_region_keeps_no_group_alive_in_alertmanager`.

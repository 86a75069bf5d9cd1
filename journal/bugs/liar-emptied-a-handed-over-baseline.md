# A liar's baseline held an attack open after a collector lost its own

**Found by** a reading of the sums that are not trimmed, by a model.

**How it showed** A liar had long claimed much GRE to a host with a GRE hub. The collector restarted with an empty disk in a flood, and the attack did not end.

**Cause** A handover gives the whole baseline, in which no router counts for more than an honest one. The witnesses' baselines were taken off that in full, which left none for the other routers.

**Fix** Each is taken off only as far as it was counted.

**What did not work** Nothing else was tried.

**Cost** None was measured.

**Test** `a_liars_baseline_takes_nothing_from_the_one_that_is_handed_over`.

# An upgrade joined two floods that 0.4.0 had kept

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** 0.4.0 had kept two floods on one host, 7 s apart. After the upgrade they were recorded as one attack.

**Cause** Its format notes no calm, and a flood with no calm after it is joined to the next.

**Fix** A flood of that format counts as calm if a later one on its victim is kept apart from it, as 0.4.0 would have recorded it.

**What did not work** Nothing else was tried.

**Cost** Two parts of one flood, with a silence between them, stay two.

**Test** `and_two_on_one_victim_stay_two`, in `crates/node/tests/node/covered.rs`.

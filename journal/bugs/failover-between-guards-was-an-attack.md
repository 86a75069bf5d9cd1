# A service that failed over to its other guard was an attack

**Found by.** An independent test, run by a model.

**How it showed.** A GRE hub moved from one guard to another in the same cell, and became an endless attack.

**Cause.** A guard was held against its own routers' baselines alone.

**Fix.** A guard also expects what the prefix's other guards have surely lost, without each one's f largest losses. This needs one collector that hears both.

**Cost.** Until the old guard's baseline fades, the service counts up to twice at the new one.

**Test.** `lab/rig/tests/rig/tracker/edits.rs`: `a_service_that_fails_over_to_its_other_guard_is_no_attack`.

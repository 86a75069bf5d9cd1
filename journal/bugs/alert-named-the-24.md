# An alert named the /24 and not the victim

**Found by** a trial of the manual, run by a model.

**How it showed** Alertmanager's summary for a flood on one host.

**Cause** It was made of the verdict's `targets`.

**Fix** The plan gives it the victims of the region's open attacks.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `alertmanager_is_told_the_victims_of_the_regions_open_attacks`.

# An attack that was recorded after a release got no hold

**Found by** an independent test of the controller, run by a model.

**How it showed** Its route went the moment that it ended.

**Cause** An ended attack was compared with the release by the flood's date, which can be long before its record.

**Fix** It is compared by the dates of its verdicts.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `an_attack_that_is_recorded_after_a_release_gets_its_hold`.

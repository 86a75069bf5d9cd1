# A standby, or a failing notification, raised "may not be mitigating"

**Found by** an independent test, run by a model.

**How it showed** The critical alert's condition held while routes worked. A dead controller's session also read `up`.

**Cause** The alert went by readiness, which any trouble ends.

**Fix** It goes by the gauge `impaired`, and notifications have a warning of their own. A dead controller shows no session.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `neither_a_standby_nor_a_failing_notification_impairs_mitigation`.

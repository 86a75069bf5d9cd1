# A replaced key counted for two more seconds

**Found by** an independent test, run by a model.

**How it showed** A flood that began 0.5 s after `apply` was recorded on the old key's word.

**Cause** The judges of the revision before work on for 2 s, with all of its keys.

**Fix** They lose each key that the new revision takes from its sender.

**What did not work** Ending the overlap at any revocation would make the last step of a rotation read unknown.

**Cost** None.

**Test** `a_key_that_a_later_revision_withdraws_opens_nothing`.

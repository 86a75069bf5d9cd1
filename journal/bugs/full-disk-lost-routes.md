# A crash on a full disk stranded routes

**Found by** its author, who kept it as a limit.

**How it showed** Routes for unconfirmed floods, or under rules that then changed, were never withdrawn.

**Cause** They were not saved, and the ledger cannot give them back.

**Fix** The state file has 16 MiB allocated beyond its end. While no new file can be made, lines are added to the old one.

**What did not work** I weighed announcing nothing that is not saved, which lets a full disk stop all mitigation. A spare file to delete gives its space to whoever is filling the disk.

**Cost** The fault remained once that space was used, which [needed another fix](unsaved-routes-were-sent.md).

**Test** `changes_are_saved_in_space_set_aside_while_no_new_file_can_be_made`.

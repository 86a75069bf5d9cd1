# An old folder that reached no zone left its tokens at the hubs

**Found by** reading [an earlier fix](refused-folder-locked-tokens-out.md), which covered only a refusal by some zone.

**How it showed** The hubs went by the old folder's tokens, and so refused a valid operator.

**Cause** A hub took a stand-in from any folder with a higher number.

**Fix** The stand-in carries the folder's lineage, and the hub asks of it what the zone would.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `an_old_folder_that_reaches_no_zone_leaves_no_tokens`.

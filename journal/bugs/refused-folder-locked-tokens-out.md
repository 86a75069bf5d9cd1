# A refused folder locked tokens out of the hubs

**Found by** an independent test, run by a model.

**How it showed** One zone refused an old copy while another was cut off. The hubs then gave 401 to a valid operator.

**Cause** `apply` left the folder's tokens at the hubs, whatever other zones had answered.

**Fix** It leaves them only if no zone has refused. If every zone is out of reach, nothing checks the folder.

**Cost** Not measured.

**Test** `a_folder_that_one_zone_refuses_leaves_no_tokens_for_another`.

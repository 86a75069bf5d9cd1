# A flipped bit in the state file was believed

**Found by** an independent test of the controller, run by a model.

**How it showed** The controller withdrew a held blackhole early, and listed another for good.

**Cause** The lines had no checksum.

**Fix** Version 3 gives each line one. The refusal to start lists the routes of the sound lines. Version 2 is read as before, and written anew.

**What did not work** Nothing else was tried.

**Cost** 21 bytes a line. 0.4 cannot open version 3. It still does not start on a damaged file, since the lost line may be the only word of a route.

**Test** `opens_version_3_and_believes_no_flipped_bit`, `a_file_of_version_2_keeps_its_routes_for_the_rest_of_their_hold`.

# A full disk left outdated files to be believed

**Found by** an independent test, run by a model.

**How it showed** A restarted speaker announced a released route. A redirected webhook kept a blackhole. A controller with an empty folder sent its webhook nothing.

**Cause** `bgp-tables` and `destinations` had no reserve, and routes counted as saved without their destination. Routes waited for the rules to be saved even in an empty folder.

**Fix** Both files end in 64 KiB of spaces, and are written in place if no new file can be made. Tables that cannot be saved are deleted. While a folder is empty, routes do not wait: the next start takes it for lost, and reads the ledger and the last report.

**Cost** From an empty folder on a full disk, a route can be left behind if the controller crashes before it reports and restarts with other rules.

**Test** `tables_are_saved_where_no_new_file_can_be_made`, `a_start_with_an_empty_folder_on_a_full_disk_mitigates_and_leaves_nothing_behind`.

# An empty folder cost outputs and people the floods of the downtime

**Found by.** An independent test, run by a model.

**How it showed.** A controller that restarted with an empty folder gave its webhook only each region's latest verdict. By reading, its notifiers missed the same floods, and left incidents open.

**Cause.** Only the folder had their places.

**Fix.** The report that the servers keep has each output's place, and the time until which the notifiers have told everything. An output with no place waits for that report, for at most the minute that holds wait.

**Cost.** About 40 bytes in each report for each output and region. After the loss of a folder, people are told again of the open floods and of the last run's last minute.

**Test.** `an_empty_folder_costs_an_output_no_verdict`. The notifiers' part was checked only with real processes.

# A restore lost customers' traffic

**Found by** an independent tester.

**How it showed** After all disks were lost, the runbook's restore brought back no traffic and no unconfirmed floods. With five members, the runbook for a lost majority also erased the only baselines of a relayed cell, so a flood in the outage was never recorded. A recovery from the deployment's folder alone lost the rows of expected traffic.

**Cause** Backups had only the ledger. The runbook emptied every other survivor's data folder, although only its ledger is in the way. `export` wrote only `cluster.toml`.

**Fix** A backup has each file of traffic and the unconfirmed floods, and a restore merges them as it would a peer's copies. Only a member that owes no pass of copying serves one. The runbook deletes only `log` and `ledger.redb`. `export` writes `expected.json`, which a recovery reads if no version of the configuration is left.

**Cost** A backup grows by a third more than `traffic/`, which is 3.2 GB at most for 20,000 customers. A backup of that size was not timed. Just after a start, a request for one waits a few seconds.

**Still open** A hub's backup of a zone has no traffic, since hubs keep none. Profiles stay out on purpose, since their source addresses must expire.

**Tests** `a_backup_from_a_new_disk_or_a_stopped_server_brings_back_traffic_and_unconfirmed_floods`, `a_recovery_keeps_what_only_another_survivor_holds`, `a_recovery_from_an_export_alone_keeps_the_expected_traffic`.

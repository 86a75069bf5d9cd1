# A rolling restart lost the charts of ended attacks

**Found by** its author, who kept it as a limit.

**How it showed** After an upgrade, the page of every earlier attack had no chart.

**Cause** Servers kept the series only in memory.

**Fix** Each adds a chart to `charts.jsonl` when its attack ends, and whenever an open one has lasted half as long again.

**What did not work** I weighed saving all of them at once, as for the controllers' reports. That is up to 60 MB, synced on the ledger's disk in mid-incident.

**Cost** A new stored format. Lines are not synced, so a power cut can lose the last ones. A restart loses up to a third of an open attack's chart on that server. The file is written anew at the first save after a start, and when it has doubled.

**Test** `an_ended_attacks_chart_outlasts_a_restart_of_every_server`, `a_chart_is_saved_seldom_while_it_is_open_and_whole_once_it_has_ended`.

# A recovery undid a removal, kept a damaged file and erased the charts

An independent tester found these on real processes, by the runbooks.

| how it showed | cause | fix | test |
|---|---|---|---|
| A zone missed a revision with an exemption, the API removed that row in all zones, and the zone was then recovered. The exemption came back for good, and a flood there read clear | A recovery keeps what the API has changed, and found that by comparing tables. The removal of a row that the zone never had changes no table | It also keeps each row that the API has written since the last file | `a_recovery_by_a_revision_that_was_missed_keeps_a_later_removal` |
| `ledger restore` kept a damaged file of traffic in place of the backup's good one, and the step was then lost at every server | The choice went by the two files' heads | The server's own file is checked first | `no_flipped_bit_changes_a_rate_and_the_scrub_has_each_mended` |
| A recovery erased all charts, on surviving disks too | A new ledger can give an id again, so all charts went with the old one | Each chart keeps its ledger. One of a former ledger is served if it begins inside the attack that has its id now | `those_that_ended_longest_ago_are_forgotten_and_another_ledger_puts_the_rest_in_doubt` |

With five members, the runbook deleted the floods that a surviving judge had found in the outage, since those lie in `log/`. They were neither recorded nor listed as unwatched. The runbook and the command's last words now spare those two files, and the tester's script passes when it follows them.

`export` wrote all zones' expected traffic into each zone's folder, so a recovery from nothing excused traffic that only another zone had expected. It now asks the hub for each zone's rows.

A rebuild also refused the zone's own backup if that was longer than the hubs' copy. The manual now says to restore it first then.

Another tester found that a hub's `/v1/coverage` lacked `incomplete` for a zone with no quorum. It now shares that test with `/v1/vantages`. The zones of the project's tests have one server each, so only the tester's script shows it.

**Still open.** `ledger show` does not check traffic or profiles. Going back to 0.8.0 still loses the charts, since that release drops them.

# The features that were left out of 0.7.0

Runs were built together with six features. Release 0.7.0 ships runs because claims lose floods, and was to add nothing else. Each feature went in one commit, so that a later release can revert it.

| order of return | commit's subject | what it removed |
|---|---|---|
| 1 | Remove profiles, traffic graphs, top and explain | The crate `telemetry`, two kinds of datagram, `[profiles]`, `attacks --pcap`, the page's Traffic, and the files that kept an attack's chart and routes for a year |
| 2 | Remove the list of outbound floods | `outbound`, and its notifications |
| 3 | Remove mined Flowspec rules and operators' own | The crate `mining`, `filter`, and the richer matches and actions |
| 4 | Remove expected traffic, dismissals and notes | `expect`, `dismiss` and `note` |
| 5 | Remove customers' tokens and reports | The role `customer`, its page, and `report` |
| any | Remove moving a region between zones | `[move]` and `init --adopt` |

[Profiles](profiles.md) are back in 0.8, in the crate `evidence` and by a new design, so that commit can no longer be reverted as it is.

The second to fifth need the first, and the fourth needs the third. They were removed in another order, so expect conflicts. The third, fourth and last change stored formats, and the first and fourth the wire, so each needs new version numbers.

The first, second, fourth and fifth were taken out by reverting their own commits, and keeping the later fixes where those conflicted. Afterwards the help texts of all 67 commands differed from 0.6.0's only by the roster's column `lone_vantage_at`, which is a fix.

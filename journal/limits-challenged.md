# Which proposed limits are bugs

A case is a limit only if no design can cure it. The authors of the new code proposed some forty. An independent review, run by a model, tried to cure each.
Those that it could not cure are in [the page of limits](../docs/limits.md). These eleven stay bugs. It ran only the first cure's premise, and argued the others from the code.

| proposed as a limit | why it is none |
|---|---|
| A controller that lost its folder and changed its rules leaves routes at a webhook | The servers still list its last report. It could read that first, and withdraw those routes |
| Two controllers pass a shared budget | While both read one ledger, the choice could follow from the ledger's order. Only a twin that is cut off is a limit |
| A collector knows no surviving server | The servers have its address and key, and could offer it the revision |
| With a company's CA, a member cannot trust new peers | Leaving members could sign their successors, or the certificate could name the cluster |
| A lost last verdict's number is used again | A recovery could skip as many numbers as the lost slots could hold |
| A flood that only a removed server kept, or that rests on a rotated key | A collector's outbox sends it again |
| A queue or cap that is there when a collector restarts | The least lag and the usual rate could be saved |
| A cap takes 2 s to show | Its 256 samples take 0.5 s. The rest is a fixed window of 100 ms, which could close by count |
| Both directions count twice for three polls | The first window could be believed if its rate was level, and be saved |
| An overdue sampling rate ends in a large flood | An end of sampling would multiply every destination, and the known ones stay level |
| A thin flood is named 2 s after its last samples | The count was for one sample a second. The failing test has 107, where 0.15 s of silence decides |

A second review, also by a model, refuted six of seven more. None of these cures has been built.

| proposed as a limit | why it is none |
|---|---|
| A flood that only a removed server judged | Its senders saw it too, and could keep it until a receipt comes |
| A lone vantage's flood rests on a revoked key | The vantage could send it again under its new key |
| A stalled server reads unknown at a revision | The ledger could hold a digest of each region's roster, so that untouched regions keep answering |
| A lone vantage knows no surviving server | Servers could invite it on its sFlow port, as they do collectors |
| Two controllers differ for 2 s | The ledger could record the sizes that decide, so that both choose alike |
| A removed webhook's address is lost with the folder | The controller could report it encrypted |

The usual mistake was to compare what one process knows at one moment, when another process or an earlier run knew more.

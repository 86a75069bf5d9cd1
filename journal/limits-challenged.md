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

The usual mistake was to compare what one process knows at one moment, when another process or an earlier run knew more.

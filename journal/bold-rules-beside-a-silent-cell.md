# Bold rules beside a silent cell

A bold rule [waits for the calm of every cell](rules-on-trial.md). So while one cell was down, no new flood anywhere got one, and in a zone of over 1,024 senders none ever did.

A service that enters only by the silent cell gives the live collectors the same datagrams as no service. So the question was what else can stand in for that cell.

| option | |
|---|---|
| Mine on what was heard after 3 s. | It drops a service exactly when its collector is down. Rejected again. |
| The customer's past traffic through that cell. | Nearly every customer has some, and it has no ports or lengths. |
| **The victim's guards.** | They carry all of its traffic, wherever that entered. If every address has guards and each is heard, no cell is waited for. A first read, which asks one region, still is. |
| **A person.** | With no `otherwise`, the refusal becomes a proposal that names the cell. Confirming it has rules mined on what is heard. They are still weighed against that cell's calm when it returns. |

A policy that proposes its rules anyway makes no such proposal, or an earlier confirmation would approve a risk that nobody had been shown.

The bound of 1,024 senders is gone. Each link already has a budget for evidence, an eighth of that for reports, so asking all grows a server's load only in proportion. Asking 1,024 in turn and adding up the answers was rejected: an answer names only the first guard or the whole zone that it lacks, so two partial ones cannot be shown to make a whole one. No zone of that size was run.

## Cost

- A prefix that has a guard at one site, and none at another, can lose a service at the other site while the cell by which that enters is down.
- With no guards, no `otherwise` and nobody at hand, the flood still goes without its bold rule, and people are told so.

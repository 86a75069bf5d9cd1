# What a confirmation approves

A confirmation names only an attack, and so [approved a blackhole that was proposed later](bugs/confirmation-approved-later-blackhole.md). The first two options were argued, not built.

| option | outcome |
|---|---|
| The server writes the proposals into the order | Every controller would agree. But it changes the ledger's format, and a server knows proposals only from reports that may be late or missing |
| Each controller keeps the attack's size at the order | A policy or vector that comes later would still be approved |
| Each controller keeps the actions that were asked for at the order, by prefix | Chosen |

A controller that hears of the order over 2 s late approves what the policies ask for at any size and for each vector alone. It adds what its last report marked as confirmed. Anything else is proposed again, which is the safe side.

One gap is left. An action that is first proposed between the operator's look and the order's arrival is approved.

## The reference model

The plan's reference model had the old rules for confirmations, refused orders, missed releases and holds at a start, so it changed with them. Its seeds and steps did not. It found two faults in the recovery of approvals from the last report, at seeds 812 and 1683.

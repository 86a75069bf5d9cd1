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

## The second round

The chosen option [failed](bugs/old-confirmation-approved-a-later-policy.md): a controller with no record of the order's time took its present rules for those of then. So the first option was built after all, and the 2 s rule and the marks in the report were deleted.

| the order holds | outcome |
|---|---|
| Only the proposals | Argued. A confirmation while the controller is down, or just before its report, would approve nothing, where 0.6.0 carried it out |
| The proposals, and a digest of each controller's policies | Chosen. Under those policies it also approves what they ask at any size |

The page sends the proposals that its dialog has shown, which closes the gap there. The command cannot know what its user has read. The approval is a new variant of the stored kind, so old orders keep their bytes. They name no policies, and count under any.

The reference model now approves no blackhole with a threshold that a release or pause had kept from being proposed. Its seeds and steps are the same.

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


## The third round: exact routes

The digest left three known faults, all of one kind: the controller guessed from its present rules what a person had meant under earlier ones. It parsed a rate back out of a rule's words, took "the mildest other limit" for an edit, and counted any route inside an approved prefix as approved. Each guess had been added to mend the one before.

Now an order holds typed tuples of prefix, action, match and rate, and the only test is equality. That deleted the digest, `FormerApprovals`, `asked_from_the_start`, `by_approval`, `known_limits`, the frozen count of routers, and the cutting of address ranges along approvals. Both `known_bug_` tests pass.

The price is what the second round had refused to pay: a confirmation that comes before any proposal approves nothing. The command softens the common race, a script that confirms an attack as soon as it is listed, by looking once more after 1.2 s if nothing is proposed.

| question | options | choice |
|---|---|---|
| How a rule is stored | JSON in a string; a binary struct; its words | Its words, with a parser and a round-trip property test. Postcard cannot skip fields, so a struct would change with each new test, and JSON is three times as long. The words were in 0.7.0's orders and in events' keys already, so old orders open with no conversion, and the page's JSON is unchanged. No wording may ever change |
| What stays after an edit | Nothing; every approved route; the newest | The newest for the same addresses, action and match. With every one, the sternest limit ever approved came back at the next edit |
| An approved route that is wider than the new proposal | Always stays; never | It stays if the rules still permit all of it, and that output already has it or it is a diversion. Otherwise approving one output's /24 blackhole would send it to another output that takes only /32s |
| A new `never` inside an approved route | The pieces count as approved; they are proposed | Proposed. A longer prefix can beat routes that the approved one did not |
| Proposals while an attack is released | Listed; not listed | Not listed, since a release is how a person declines. So a route that was never approved takes two confirmations after a release |

A removed policy cannot be told from an edited one. If another policy proposes the same match, the approved rule stays, which is at least what a person has seen.

The server used to hide a proposal that wider routes in force covered. A hidden proposal could then never be confirmed, so it now hides only one that is in force exactly.

0.7.0's state files do not say which exact routes a confirmation stood for. The upgrade takes those that were sent in a person's name, and adds what the order lists. `state-v6.jsonl` was written by 0.7.0, with a confirmation before its proposal and a limit that was edited after its confirmation. If the folder is lost during such an attack, those two are proposed anew.

Two limits stay. A ledger keeps only an attack's newest confirmation once 4,000 orders have followed, so a controller with an empty folder then proposes the earlier one's routes anew. And a start now reads the past orders before the missed attacks, since an ended attack's approval decides what it keeps.

### Releasing one route

The same tuple names one route in a release. BGP knows a rule by its match, so the rate is ignored: otherwise a sterner limit beneath the released one would take its place. Such a release ends only the order for just that route and its own repeats, and any whole release around it ends it.

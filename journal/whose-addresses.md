# A customer is its exact name, and ownership comes before sums and masks

## The problem

An independent tester found seven ways for one customer to learn of another, or to get another's policy. They had two causes.

- Tokens, reports and the record of traffic compared names exactly. Policies, notifiers and searches folded their case.
- The portal filtered answers on their way out. But an effect's steps have no addresses, masks are applied when a profile is written, and the notifier does not pass the portal at all.

The options below were argued, and only the chosen ones were built.

## Names

Everything compares exactly now. What is left is a rule that says `Acme` beside a list that says `acme`, which worked in 0.8.0.

| option | outcome |
|---|---|
| Exact, with a warning | A policy of `none` falls to a general blackhole. That is the bug which [folding once cured](bugs/customer-in-another-case.md). |
| Take the other spelling if it is the only one | When `acme` leaves, `ACME` inherits its blackhole and its mail. A misspelling and a departure look the same. |
| Remember which spelling a rule once met | A lost state folder forgets it, and twins can differ. |
| Refuse to start on an older state folder | All customers go unprotected for one typo, and a new folder or a reload is not covered. |
| **Chosen:** the namesake gets the policy, but its drops wait for a person. A notifier tells nothing. Both report the listed spelling. | No doubt ends in a drop or a leak. A misspelt blackhole is only proposed until the rule is mended. |

That alone withdrew a standing blackhole at the upgrade. So a name that 0.8.0's saved rules had is bound, at the first read of the list, to the only customer that it fits, and the state keeps that. This is the third option, used only where behaviour would otherwise change. If the folder is lost, the chosen option is what remains. Keeping only the routes in force was rejected: the next attack would have lost its blackhole, and a confirmed route would have counted as needing no confirmation.

0.8.0 saved the list in lower case. Until the list is read, such a state keeps what is in force, and new blackholes wait. The first attempt guessed "folded" from the names themselves, and so [respelt them at every reload](bugs/reload-blackholed-a-namesake.md).

Operators' searches were documented to take either case. One layer in front of the handlers respells the name, and marks the request so that no zone does it again. It asks the record of traffic whether the typed name was ever a customer. Asking the ledger was rejected: its index folds case, so it would read every attack of the namesake for each page. So a customer that left over 400 days ago is taken for its namesake in an operator's search.

## Addresses

`Sight` in `crates/model/src/sight.rs` says which addresses are a customer's. It cuts a prefix where rows divide it, because the row around a prefix may own none of it: two /25s can fill a /24.

- **Steps.** A sender keeps a second series from the first sample that is not for the attack's customer. Both travel in one item. Sent apart, the loss of the second would read as "all of it is the customer's".
- **Headers.** The first plan marked each foreign header and kept it. But a profile has 1,024 headers, so a neighbour's flood of eight times the size would leave the customer a ninth of them, and the count would tell of that flood. Servers dropped those headers anyway. Now senders do, before thinning, and no header needs a mark.
- **Masks.** Hiding every masked header whose /24 is not wholly the customer's would empty, for good, the profile of a /24 with one foreign /28 in it. So a profile records the prefixes that its headers were taken from, and a masked header stands only for those.
- **Routes.** A controller's row names the customer of its attack, even where it covers only another's addresses, and an order names none. So the row cannot decide, and the notifier reads the prefix list.

## The past

The first version judged old routes and old steps by today's list. A handover then took a customer's past away, and a neighbour's departure gave it that neighbour's.

| option | outcome |
|---|---|
| Go by the route's `customer` | That is the attack's customer, also where the route covers only another. |
| Go by the profile's `destinations` | Profiles last 90 days, and reports as long as the ledger. |
| Go by the saved configurations | A server keeps 32 at most, and a new member has none. |
| **Chosen:** a withdrawn route gets its customers when it is recorded. The saved configurations serve for that moment, and for what 0.8.0 stored. | The answer lasts as long as the route. The ledger's JSON already had the field. |

What 0.8.0 stored of a carpet is shown only if no version of its time is missing, since a leak is worse than a gap. A host has no other owner inside it, so its steps are always shown.

## Cost

- A sender looks up one address for each sample that it gives to a watch, and a second if that is foreign. The recorders, which see every sample, are unchanged.
- A watch's request carries the customer's name.
- Steps take twice the room for a victim with foreign traffic.
- A controller that tells of routes, or has a table with `customers`, holds a copy of the prefix list and asks for its changes once a second.
- Profiles have version 2. A carpet of version 1 shows its customer no steps unless the list of its time is still known.
- Each recorded route carries its customers' names: some 30 bytes for one customer.

## What is left

An attack's sizes and routes stay with the customer for whom it began, since moving them means splitting the attack. If its prefix goes to another customer and comes back, the packets sampled in between are shown. If a host changed hands in mid-attack under 0.8.0, its former customer still reads all of those steps.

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

The saved state has the same form as before. Its names were in lower case, so they stand for the rules' own until the list has been read, and a correct `Acme` keeps its blackhole through an upgrade.

Operators' searches were documented to take either case. One layer in front of the handlers respells the name, and marks the request so that no zone does it again. It asks the record of traffic whether the typed name was ever a customer. Asking the ledger was rejected: its index folds case, so it would read every attack of the namesake for each page. So a customer that left over 400 days ago is taken for its namesake in an operator's search.

## Addresses

`Sight` in `crates/model/src/sight.rs` says which addresses are a customer's. It cuts a prefix where rows divide it, because the row around a prefix may own none of it: two /25s can fill a /24.

- **Steps.** A sender keeps a second series from the first sample that is not for the attack's customer. Both travel in one item. Sent apart, the loss of the second would read as "all of it is the customer's".
- **Headers.** The first plan marked each foreign header and kept it. But a profile has 1,024 headers, so a neighbour's flood of eight times the size would leave the customer a ninth of them, and the count would tell of that flood. Servers dropped those headers anyway. Now senders do, before thinning, and no header needs a mark.
- **Masks.** Hiding every masked header whose /24 is not wholly the customer's would empty, for good, the profile of a /24 with one foreign /28 in it. So a profile records the prefixes that its headers were taken from, and a masked header stands only for those.
- **Routes.** A controller's row names the customer of its attack, even where it covers only another's addresses, and an order names none. So the row cannot decide, and the notifier reads the prefix list.

## Cost

- A sender looks up one address for each sample that it gives to a watch, and a second if that is foreign. The recorders, which see every sample, are unchanged.
- A watch's request carries the customer's name.
- Steps take twice the room for a victim with foreign traffic.
- A controller that tells of routes, or has a table with `customers`, holds a copy of the prefix list and asks for its changes once a second.
- Profiles have version 2. A carpet of version 1 that covers another customer shows its own no steps.

## What is left

An attack's sizes and routes stay with the customer for whom it began, since moving them means splitting the attack. If its prefix goes to another customer and comes back, the packets sampled in between are shown.

# One preview for every order

## The problem

Tests of the page in a browser found six ways in which an order took more than its giver had been told. The server listed what a release would withdraw, but the command and the page each chose from that list and worded it. Both left out the named prefix's own routes, which hid manual orders. No other order had a preview, and only the command asked about a wide blackhole.

## What was chosen

The server now works out the losses of a release, a pause, a dismissal, a diversion, a blackhole and a filter, and words them. A hub joins its zones' facts and words them with the same function. The command and the page show the lines, and remember which ones a person has seen. The path keeps its name, `/v1/release-preview`, since programs for 0.8.0 use it.

**Manual orders come from the ledger,** by the rule that ends them, and not from the controllers' rows. A row cannot say that a route is both ordered and earned, and a controller that is down has no row for a new order.

**Displaced routes:**

| option | why not |
|---|---|
| The server ranks the rows itself | A second copy of the budget's ranks, without the sizes that controllers have read |
| The server asks the controllers | They take no requests, and an order must not wait for one |
| **Each controller reports the route that one more order would take** | Chosen. One look at the head of a sorted set for each output and action |

It names one route for each output. An order that `never` cuts into several pieces displaces more. A test draws full budgets, gives orders, and compares what was lost with what the report had named.

**A merged rule's release** takes its match from every victim under it. A manual filter can have the very same prefix and match, and its release must not take the policies' rules inside it.

| option | why not |
|---|---|
| The controller notes who held the merged rule when the order came | A twin has merged otherwise, and a lost folder forgets it |
| A new field in the ledger's order | Stored, forwarded and hashed, for what `up_to` already says |
| **The preview gives an empty `up_to` for a manual rule** | Chosen. That release is then about no attack |

## Cost

- `divert`, `filter` and `dismiss` make one more request first.
- A preview has each loss twice, as a fact and as a line.
- A program that releases a manual filter with `only` and no `up_to` also takes the policies' rules with that very match inside its prefix. So do the command and the page while a hub misses a zone, which they say first.
- The outcome of an order is still judged twice, in `outcome.rs` and `outcome.js`.

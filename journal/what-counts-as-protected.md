# What counts as protected

## The problem

Five readers each decided whether an attack was mitigated: the messages, the list of customers, the report, the page and the commands' exit codes. They disagreed, and the rows lacked two facts that all of them needed: whether an output ever took a route, and what a rule can match. [Six bugs](bugs/unsent-route-was-recorded-as-announced.md) came of that.

## The decision

The controller states `taken_ms` and `matches` on each row. `Protection::of` in the model turns an attack's rows into `whole`, `part`, `unknown` or `none`. The page gets that word from the server, in the same answer as the rows.

| question | chosen | not chosen, and why |
|---|---|---|
| Where the page's word comes from | `/v1/diversions?protection=true`, by the attacks that the server knows of | A copy in JavaScript with shared cases: a copy is what had drifted. A path of its own: the words and the rows would be of different moments. A confirmed list of attacks: the routes must show without a quorum. |
| What a rule stops | Its match, set against the fixed rules of each vector. Those moved from the controller to the model. | A list of vectors from the planner, carried through every request: it says nothing of an operator's filter, and CLDAP needs two rules together. |
| A mined rule | Whole for the attacks that it was made for, while its controller asks for nothing more | By its match alone it is never whole, so every adaptive policy would read `part`. |
| A standing filter that may match, such as one on a destination port | `unknown`, but `part` if it was ordered during the attack | Always `part`: one old filter on a /16 would then hide every UDP flood there from `unmitigated` and from the messages. |
| `unmitigated` | `none` and `unknown` | `none` alone: a router that has lost its session would read as nothing unmitigated. |
| Old rows | No `taken_ms` differs from a null one, and such a row counts as it did | Judging them by their text would correct some old reports, but change figures that customers have been given. |

## A wrong guess

At first every rule that a policy had made for an attack was enough, unless another row waited for that attack. The property test, which sets each word against a model router, refuted that in one of seven runs of 1,000 cases. A DNS flood had the fixed rules and a diversion. A person's order took the diversion's place, no row waited, and the flood read `whole` while its short answers passed. A missing row had been read as a value. Fixed rules now count by their match alone.

## Costs

Each route is saved and reported once more, when it is taken. A row grows by 25 bytes, and a rule's by its vectors. The page's answer grows by some 25 bytes for each open attack.

## What is left

- The record has the first time that a route was taken, and no later outage. An attack that comes and goes under an older route, while that route's session is down, reads `unknown` while it is open but mitigated afterwards.
- A refusal is not recorded. So mined rules that fell short read `part` while the attack is open, and `whole` afterwards.
- The rows do not say what mining has found. So a DNS flood that the fixed rules do stop reads `part`, also under an adaptive policy.
- An unconfirmed flood is no attack to the servers, so the page still checks by itself whether routes cover its victim.

# Two ends that were no ends

## Alertmanager was told that a flood had ended

Alertmanager knows an alert by its labels, and `severity` is one. A flood that passed `critical_bps` moved to a new alert, so its warning was empty, and was posted as ended. A group whose only attack came to stand out did the same, which nobody had reported.

| option | result |
|---|---|
| Severity as an annotation | Routes match only labels, so every user's routing would break |
| Every attack also fires the warning | It needs no memory, but a large flood pages twice |
| **An attack stays in each alert that it has been in** | Chosen. Only a flood that grows has two |

At first the controller did not save which alerts an attack had been in. After a restart the earlier warning expired. The same cause also dealt out a campaign's 20 alerts of their own anew, by address, so some victims paged again and others read as resolved. Each attack's alerts are now a fact in the state, by receiver. Deriving the warning from the first verdict's size would need no fact, but cures only the first of those.

## An expired hold timer dropped every route

The speaker cleared the N bit of RFC 8538, so that any NOTIFICATION would drop a removed peer's routes. The RFC has Hard Reset for that. With the bit, FRR 8.4 keeps the routes when the speaker hangs. A peer that passes its prefix limit now wraps its Cease in a Hard Reset, so the damping of redials must look inside it.

BIRD 2.0 has no N bit. When our own timer expires first, we close with no NOTIFICATION, which departs from RFC 4271 and lets plain graceful restart keep the routes. When BIRD's expires, nothing that we send can help.

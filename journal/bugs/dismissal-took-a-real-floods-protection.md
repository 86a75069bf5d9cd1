# A dismissal took a real flood's protection

**Found by** an independent tester, and listed as a known issue of 0.8.0. It showed in five ways:

- A flood that joined a dismissed attack had no route for an hour, or for two minutes if the traffic was expected.
- A flood that joined while the page's dialog was open was dismissed with the false alarm, and left its customer's report for good.
- Dismissing a false alarm ended a manual filter on the victim, unnamed.
- Dismissing an ended false alarm took the hold of a later, real attack.
- A dismissal that reached a cut-off zone late took the route of another flood on that host there.

**Cause.** A dismissal changed no route. The command and the page followed it with an ordinary release of the victim, which knows no vectors or size, ends manual orders, and goes to every zone.

**Fix.** A dismissal holds the vectors and the sure peak that its giver saw, and controllers obey it by themselves. One test, `Seen::covers`, decides the mark, the routes and whether a server refuses the order. No release is given. [The decision](../an-orders-scope.md) has the options.

**Tests.** `plan/tests/scopes.rs` in the controller, the dismissals in `crates/record/tests/orders.rs`, and `crates/page/tests/false-alarm.test.js`.

# On a shared ExaBGP, a route went with one controller's hold and came back for the other's

**Found by** an independent test of the clients, run by a model.

**How it showed** One of two controllers was down for 12 s of a hold, so its own ended later. The blackhole was withdrawn, and that controller's next repeat brought it back for 9 s.

**Cause** A withdrawal at the end of a hold passes unless the other wants the route for a newer attack, and the other is not told.

**Not fixed.** Two holds always end a little apart, so any rule here applies to every route of two healthy controllers. Three were worked through, and none was built.

| rule | what it would do |
|---|---|
| Tell the other, so that it announces at once | Every route would go, come back and go again at the end of its hold. |
| Keep the route, and answer `kept` | The first withdrawal of every route would fail. Each failure pauses that output's withdrawals for 0.1 s, makes the controller unready, and leaves no record of the route. |
| Keep the route, and answer `done` | It would [stay for good](shared-relay-stranded-a-route.md) if the other died in its hold. |

The route is never in force outside a hold that one of them has rightly given. With an ExaBGP each, as the manual advises, it does not happen.

**Test** `known_bug_the_end_of_one_controllers_hold_withdraws_a_route_that_another_still_holds`.

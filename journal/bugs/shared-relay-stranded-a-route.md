# A shared relay kept a route for good

**Found by** an independent test of the controller, run by a model.

**How it showed** One controller announced with a later epoch and stopped. The relay dropped the other's withdrawal, and answered `done`.

**Cause** [The epochs differed](two-controllers-two-keys.md), as they still can for unconfirmed floods. And the relay trusted that the newer announcer would live to withdraw.

**Fix** The relay keeps a route only while that announcer is connected, and answers `kept`, so the other controller remembers the route and tries again.

**What did not work** I weighed carrying out a dropped withdrawal when the announcer hangs up. Then stopping a controller would withdraw a route.

**Cost** A late withdrawal passes if the newer announcer has died, until its sender reads of the new attack. ExaBGP must be restarted to run the new relay.

**Test** `a_controller_that_is_gone_keeps_no_other_from_withdrawing`, `a_slow_controllers_withdrawal_never_reaches_the_router`.

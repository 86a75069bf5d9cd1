# Commands stayed with a hub that was cut off

- **Found by** an independent test, run by a model.
- **It showed** as `attacks` and `history` exiting 0 without an attack that the other hub had. By reading, the controller's sizes had the same fault.
- **Cause.** The client took the first answer.
- **Fix.** After an incomplete answer it asks the other hub, and takes the one that lacks fewer zones. That costs up to 1.5 s if the other hub is silent.
- **Test.** `a_command_goes_to_the_hub_that_reaches_every_zone`.

The first fix missed two callers, which a second test showed. `/v1/growth` did not say that it was incomplete, so a victim in two zones was never diverted. `confirmed_statuses` stayed with one hub, so a hold-down never ended.

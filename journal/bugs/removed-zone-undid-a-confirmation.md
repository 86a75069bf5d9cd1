# Removing a zone undid a confirmation in another

- **Found by** an independent test, run by a model.
- **It showed** as confirmed routes that were withdrawn when the hubs restarted.
- **Cause.** The controller forgot its orders' ids, so a standing release counted as the newer.
- **Fix.** It keeps the hubs' ids, which no zone's loss changes.
- **Test.** `a_confirmation_at_the_hubs_outlasts_the_removal_of_another_zone`.

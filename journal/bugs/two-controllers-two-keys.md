# Two controllers gave one event two keys

**Found by** an independent test of the controller, run by a model.

**How it showed** A controller that started in a flood sent another key and a later epoch, so a receiver ignored the first one's release.

**Cause** A snapshot has no epoch for an attack, and the region's newest was taken instead.

**Fix** The controller reads the verdict that began the attack before it acts. After 1 s it acts with the flood's own date, which is no later, and corrects that when the verdict comes.

**What did not work** I weighed dating every event by `began_ms`, which needs no request. But an attack that is recorded late would then be older than the release before it.

**Cost** One more request before a route that is learned from a snapshot. Not measured.

**Test** `an_attack_has_one_key_whenever_the_controller_started`.

# An Alertmanager at a new address was not told of an open alarm

**Found by** an independent test of the clients, run by a model.

**How it showed** A reload changed the `url` in a flood. The new one heard nothing until the next repeat, and the old one's alert fired on.

**Cause** A changed output had only its routes sent again.

**Fix** Its reminders start over, so the alert comes within a second.

**What did not work** The old alert is not ended. The new address may lead to the same Alertmanager, or to a member of its cluster, where that would read as the flood's end. Refusing the reload would keep an operator from leaving an Alertmanager that has died in a flood.

**Cost** The old alert fires for up to a week, unless it is silenced.

**Test** `an_alertmanager_at_a_new_address_hears_of_an_open_alarm_within_a_second`. What remains is `known_bug_an_alertmanager_with_an_open_alert_can_be_replaced`.

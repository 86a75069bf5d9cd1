# The steps for a zone's rebuild left out the zone's own backup

**Found by** an independent tester.

**How it showed** The manual restored only a hub's backup, which has no traffic. An operator who restored the zone's own backup first got its traffic, but the hub's backup was then refused, and the later alarms were lost.

**Cause** The steps were older than traffic in backups. The first restore founds a new ledger, which takes no later slots of the old one.

**Fix** The manual restores the hub's backup first, and then the zone's own. No code changed.

**Test** The tester ran both orders on real servers. The repository has no test of the pair.

# Much of a campaign stayed with the former customer

**Found by** an independent tester, before any release had it. The prefixes of 2,000 open attacks changed hands, and 45 s later 785 were still the former customer's.

**Cause.** Each walk through the open attacks took the same first ones, about 200, though they were only waiting for a heartbeat. The walks stopped a few seconds after the change, done or not.

**Fix.** A walk leaves out the attacks that have already asked for a review, and takes up to a quarter of a fold's room. No timer stops it. In the tester's case all 2,000 were handed over at the first look, 8 s after the change.

**Cost.** Once a second, a few look-ups for each open attack that began before the last change of the configuration. It was not measured. The walk stores nothing unless an attack is to be handed over.

**Test.** `every_attack_of_a_campaign_is_handed_over_however_little_a_fold_takes`. Before the fix it handed over 386 of 2,000.

# An attack stayed with its prefix's former customer

**Found by** an independent tester. A prefix changed hands in mid-flood. The former customer went on reading the flood's size, and the new one saw no attack.

**Cause.** An attack's customer is fixed by its first verdict, and no run tells of a change.

**Fix.** Once a second, the fold walks through the open attacks that began before the last version. One whose victim has another customer ends, and the same verdict begins the next, so mitigation has no gap. The first plan cut the attack at the change itself. But its profile has packets from until the verdict, and the former customer would then have been shown the next one's. So the cut is 2 s later, when every server has the change.

A carpet of which only a part changes hands stays with its customer.

**Test.** `an_attack_ends_when_its_prefix_changes_hands_and_the_next_customers_begins_in_that_verdict`.

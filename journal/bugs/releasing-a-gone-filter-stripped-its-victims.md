# Releasing a filter that was gone took the rules of all victims under it

**Found by** an independent tester, on real processes. It came with the fix by which a released merged rule does not return as its victims' own.

**How it showed.** `release 10.7.0.0/20 --only RULE` was given for a person's filter that had just expired, or given twice. Two running floods inside went from all dropped to none, for an hour.

**Cause.** The controller took a rule's match from every victim inside the prefix. The preview narrowed that only where it saw a person's order, so with no order and no rule it read as merged. A program that asks for no preview always got the wide meaning.

**Fix.** The preview gives the wide scope only if it sees that rule with attacks. The controller widens only a release that came with a preview's `up_to`, which the order shows as `takes_inside`. So programs that were written for 0.8.0 release what they did before.

**Tests.** `the_plain_release_of_a_wide_rule_takes_no_victims_own`, and `the_release_of_a_merged_rule_names_every_victim_under_it_and_that_of_a_persons_rule_none`.

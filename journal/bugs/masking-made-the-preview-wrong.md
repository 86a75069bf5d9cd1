# Masking made a filter's preview wrong

**Found by** an independent tester, on 0.8.0.

**How it showed.** With `mask_addresses`, `filter --source` said that a rule matched 0.0% of the calm, when it matched half.

**Cause.** The rule was tested on sources that had been cut to their /24, and the answer did not say so.

**Fix.** The answer says that it is masked, and a test of a part of a masked block is unknown. The preview also reads the whole prefix's calm from every region, and names the groups that were not heard. [The decision](../rules-on-trial.md) has the whole design.

**Tests.** `a_masked_address_may_be_any_of_its_block` in `client`.

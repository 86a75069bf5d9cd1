# Masks defeated the filter of a customer's packets

**Found by** an independent tester.

**How it showed** With `mask_addresses`, half of a /24 went to another customer after a carpet. The first customer still got all of its packets.

**Cause** The filter asked whose the masked address was, so whoever had the .0 got the whole /24.

**Fix** A masked header is shown only if every address that it may stand for is still the customer's. See [the decision](../whose-addresses.md).

**Test** `a_masked_header_is_hidden_once_any_address_that_it_may_stand_for_is_anothers`.

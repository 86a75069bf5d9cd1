# A carpet blackholed a customer whose policy is none

**Found by** an independent test of the controller, run by a model.

**How it showed** A carpet on a /24 was blackholed whole, with a bank's /26 in it.

**Cause** Policies were looked up only around the victim. The controller could not know of customers inside it, since an attack names one.

**Fix** Servers give the prefix list at `/v1/prefixes`. The controller keeps the part that its policies name, in its state too. It cuts a victim into zones of equal policies, and joins those that ask for the same. A route is widened only over zones that bear it. A part is not blackholed on the size of the whole unless the whole would be.

**What did not work** I weighed narrowing a diversion around every neighbour with other policies. That would cut most /24s into routes that nobody accepts, so only `none` and `confirm` stop one.

**Cost** A route around such a customer is narrower than a /24, which other networks may refuse. With policies by customer there is one more request a second, and at a first start only single hosts are acted on until the list has come.

**Test** `each_part_of_a_carpet_gets_its_own_policies`, `a_carpets_size_does_not_blackhole_a_part_of_it_unasked`, and the reference model.

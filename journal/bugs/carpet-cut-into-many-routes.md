# A carpet was cut into more routes than the budget holds

**Found by** an independent test of the controller, run by a model.

**How it showed** A carpet on a /16 with 48 other customers' /28s inside became 157 routes that added up to just that /16. 100 fitted, so 41% was not diverted. 0.4.0 sent one route.

**Cause** The parts with the same action were joined before each was widened, and not after, when widening had closed the gaps.

**Fix** They are joined after it too. That covers no further address.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_carpet_that_is_widened_over_other_customers_takes_one_route`.

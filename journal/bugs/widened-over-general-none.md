# A diversion was widened over a general policy of `none`

**Found by** an independent test, run by a model.

**How it showed** A neighbour's half of a /24 was diverted.

**Cause** Any address under the policies for everybody bore a diversion, whatever those said.

**Fix** The exception is gone. The default policy diverts, so it needs none.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_diversion_is_not_widened_over_a_general_policy_that_does_not_act`.

# A drain was refused if a policy needed the output

**Found by** an independent test of the controller, run by a model.

**How it showed** `actions = []` with the manual's rules withdrew nothing.

**Cause** The check that some output can do each policy's action did not count a drained one.

**Fix** It counts what a drained output would do.

**What did not work** Nothing else was tried.

**Cost** A webhook with `actions = []` satisfies that check for any action.

**Test** `an_output_is_drained_though_a_policy_needs_it`.

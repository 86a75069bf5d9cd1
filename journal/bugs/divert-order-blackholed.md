# An order to divert discarded traffic

**Found by** an independent test of the controller, run by a model.

**How it showed** `divert` of a /22 reached an output with `blackhole = true`, which blackholed all of it.

**Cause** Orders went through the same mapping of actions as policies, and had none of their limits.

**Fix** An order goes only to the outputs that take just its action.

**What did not work** Nothing else was tried.

**Cost** Where the only output has `blackhole = true`, `divert` now exits 2 and needs `--blackhole`.

**Test** `an_order_to_divert_never_discards`.

# A /16 could be blackholed with no further step

**Found by** an independent test, run by a model.

**How it showed** `divert 100.64.0.0/16 --blackhole` was announced at once.

**Cause** Only policies had a check on width.

**Fix** The command asks at a terminal, and otherwise needs `--yes`. The API is unchanged.

**What did not work** Nothing else was tried.

**Cost** Scripts that do this must add the flag.

**Test** `a_script_blackholes_a_wide_prefix_only_with_yes`.

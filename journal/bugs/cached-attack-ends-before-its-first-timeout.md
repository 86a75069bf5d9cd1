# An attack of cached flows can end before its long flows are first exported

**Found by** the decoder's author, a model, in a script of an independent test.

**How it showed.** Twenty reflectors flooded a host through caches with an active timeout of 60 s and an inactive one of 1 s. In 2 runs of 9, before and after [the fix for peaks](cached-peaks-too-high.md), the flood got several attacks in its first 74 s.

**Cause.** Until the active timeout, only the few flows that fall idle for a second are exported. Those can be enough to name the flood, and then too few to hold it.

**Fix.** None has been tried. Until that timeout the caches send just what they would for a thin flood that has ended, so the one cure is to hold every such attack for a whole timeout from its start. That would keep a short flood's attack open for up to a minute.

**Cost.** None.

**Test.** `known_bug_an_attack_stays_open_until_its_long_flows_are_first_exported` in `lab/replay/tests/traps/peaks.rs`, which is expected to fail.

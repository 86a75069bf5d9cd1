# A heavy flood on one host of a carpet had no vector

**Found by** an independent test of the core, run by a model.

**How it showed.** 9 million SYNs a second hit one host of a /24 under an NTP carpet. The attack's only vector stayed `ntp`. A lighter flood was added at once.

**Cause.** A block's row of many samples is dated by when it last had several hosts, so that a carpet that narrows is over. A row of one host then lasted no time, which is a burst.

**Fix.** Inside a carpet, only the shapes of the carpet's own vectors are dated that way.

**What did not work.** Sparing every row that one host fills was dropped on paper. Judges who add up tables would then see a carpet go on after it had narrowed to that host.

**Cost.** None is known.

**Test.** `so_is_a_very_heavy_one`, in `lab/replay/tests/traps/carpets.rs`.

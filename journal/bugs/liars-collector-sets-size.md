# Liars behind one collector of a split cell set a flood's size

**Found by** the searching liar, once it could change its move and its sampling rate each second.

**How it showed.** A flood of 4 million packets a second was recorded with a peak of 1.2 billion. All four liars sent to one of two collectors.

**Cause.** The judge took the largest size of any collector that has more than f routers. One that saw only the liars' forgery had nothing honest to bound it by.

**Fix.** For a confirmed flood, a collector's own size counts only if it confirms the flood itself.

**What did not work.** Nothing else was tried.

**Cost.** None measured.

**Test.** `decoys_forged_services_silence_rates_and_pages_change_nothing`, in `lab/replay/tests/traps/moves.rs`, with seed 5.

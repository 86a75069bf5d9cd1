# Witnesses whose exports came late ended an attack

**Found by** an independent test of the core, run by a model.

**How it showed.** A flood's routers fell 2.5 s behind, or delivered every 5 s in one lump. Nothing was lost, but the attack ended, the region read clear, and the flood was recorded again.

**Cause.** Samples over 2 s old show no flood, and neither do those that are all blurred over the same seconds. Their routers still counted as heard, just after a lump or once the decoder took the delay for usual. The flood was learned meanwhile.

**Fix.** Both are a fault in `blindness.rs`, so those routers count as silent until the flood has had the time to show again. A key learns nothing while its attack is open and one of its routers may be missing the flood.

**What did not work.** The first try made a router wait a second after any late return. It passed a test in virtual time and failed on real processes: the decoder blurs the samples for over a second more, and lumps for good.

**Cost.** Such routers hold an attack as silent ones do. A flood that is over 2 s late from its onset is still named only once the decoder gives up their clock, some 10 s later.

Stalls that came again and again then [held a thin attack](stalls-held-a-thin-attack.md).

**Test.** The tests in `crates/victims/src/blindness.rs`, and `witnesses_whose_samples_come_late_or_blurred_neither_end_an_attack_nor_learn_its_flood`, in `lab/replay/tests/traps/silence.rs`.

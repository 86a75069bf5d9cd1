# A busy victim's own traffic set its flood's size and entrances

**Found by** an independent test of detection, run by a model.

**How it showed.** A steady 200,000 packets a second on a busy web server read as zero, with the wrong entrances. The silence of the true ones then ended the attack.

**Cause.** A router counted only if its rise was half of its normal in all the classes that had risen. Any one router's samples mark a class as risen, by chance or on purpose. The window was chosen by all the victim's samples, so on a busy host it could hold few of the flood's.

**Fix.** The classes are those of the flood's shapes, and any other that has doubled without the loudest routers. Each is held against its own normal. The window is chosen by the flood's own samples, and must have them at more than f routers.

**What did not work.** [The fix for a liar's size](liar-sets-size.md) alone. It cured the zero, but beside a liar a flood of 175,000 packets a second on a busy host still had a peak of 442,000.

**Cost.** None is known.

**Test.** The first three in `lab/replay/tests/traps/sizes.rs`. Only the third fails with that earlier fix alone.

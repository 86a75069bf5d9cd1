# One judge that lost most pages delayed ends

**Found by.** An independent test, run by a model.

**How it showed.** With 60% loss at one judge, the region never read clear between pulses 3.5 s apart.

**Cause.** Lost pages held that judge's watermarks back by 2.4 s. It noticed silence only in complete time, and held the attack meanwhile.

**Fix.** A judge that lacks pages of more than f witnesses calls its run unheard once it has had no sample of the flood for 2 s. That ends nothing without another owner's calm.

**Cost.** An overloaded judge may report a flood in more runs. Its attack stays one.

**Test.** `lab/rig/tests/rig/hearing.rs`: `a_lossy_judge_delays_no_end`.

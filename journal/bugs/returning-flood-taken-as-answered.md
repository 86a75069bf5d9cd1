# A flood that returned within 30 s counted as recorded

**Found by** an independent test of detection, run by a model.

**How it showed.** An attack ended, reports were cut, and the flood came back. The collector went on reporting calm, and the new attack was dated at the end of the cut. After a cut of 90 s any flood was dated late.

**Cause.** The note about the first attack still counted as the answer, 400 ms after the return. And a finding's age had 16 bits of milliseconds.

**Fix.** Only a note that comes after the return answers it. The age has 32 bits.

**What did not work.** Nothing else was tried.

**Cost.** With thousands of attacks open, a flood that pauses and resumes holds its collector's calm back until its turn in the notes comes. That was not measured.

**Test.** `a_flood_that_returns_in_a_cut_keeps_its_date_and_holds_calm_back`, in `lab/replay/tests/traps/cuts.rs`.

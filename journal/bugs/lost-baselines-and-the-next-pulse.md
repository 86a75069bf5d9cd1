# After all baselines were lost in a flood, its next pulse was learned

**Found by.** A model, while it checked that an open attack keeps its flood from being learned. That was so already.

**How it showed.** Every collector and deposit was wiped in mid-flood. A pulse 2.7 s after the end had no name. In a split cell, the service that the flood had hidden became an endless attack.

**Cause.** The ledger gave the flood its baseline, but the key never got it. A whole cell's key was cold for the class after the end, and a sender's took the class for idle.

**Fix.** A key keeps the ended flood's baseline for 19 s, until it has learned its own. A sender learns such a class anew, as a collector did.

**Cost.** None known.

**Test.** `if_all_baselines_are_lost_neither_it_nor_its_next_pulse_is_learned` and `nor_is_the_service_that_it_hid_an_attack`, in the rig.

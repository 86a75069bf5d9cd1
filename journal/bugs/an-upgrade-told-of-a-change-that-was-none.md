# An upgrade told of a change that was none

**Found by** an independent tester, in the upgrade from 0.6.0.

**How it showed.** Chat was told that an open attack's mitigation "has changed", though its route stood throughout.

**Cause.** 0.6.0 did not save what it had told of mitigation. The missing field was read as "told that nothing is done".

**Fix.** It now reads as not known. The first mitigation that protects the flood is then taken as told, and any other is still a message.

**Test.** `a_state_that_lacks_what_was_told_of_mitigation_tells_only_of_a_flood_that_is_unprotected`.

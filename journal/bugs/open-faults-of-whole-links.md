# Faults of whole links and exports that were weighed, and stay

**Found by** independent tests and reviews, run by models.

| fault | why it stays |
|---|---|
| An alarm just before its victim's name stays on record as an empty attack | In the rig, carpets were named up to 250 ms after their links' alarm. Waiting that long would break the deadline of 150 ms, and an attack that was shown is never taken back or renamed. Now that a rise says whether it is aimed, only such an alarm would need to wait. But 7 of 12 carpets were still named 25 to 150 ms after their alarm, and the region would read clear meanwhile |
| A new cell makes its region unknown for 5 s | Leaving the cell out until it has learned would read clear with no quorum there, also in a flood. That was not built |
| With 90% of the exports lost, a calm region mostly reads unknown | Without that rule, [5 of 20 carpets read clear](../the-fold-under-test.md). It was not measured again |
| In a small cell, a quiet link is no witness under 20,000 packets a second | Lifting that floor for a rise that is not aimed was not built. One scanner is not aimed either, and on two idle links of seven it would deny the clear |

# Which faults of whole links had a cure

[An earlier entry](bugs/limits-of-whole-links.md) gave up on several faults, since every change of a threshold cost something else. Four had a cure that uses a fact which the rule had ignored.

| fault | the fact | cure |
|---|---|---|
| A wavering ramp closed its alarm | A ramp has not fallen from anywhere, and a flood that ends in a crowd has. | The alarm holds down to 70% of its own peak. A fixed 70% had held large floods open for 4 s. |
| A slow ramp was learned | A day changes a link's volume, and hardly its mix. | A hostile class is followed only up to a fifth of the ordinary packets, or the share that it had at the start. A ramp of 50 hours makes a witness. |
| A flood just after a silence passed for a backlog | The datagrams' numbers show whether the silence was a loss. | A loss, or a new sender, cancels the time that is owed. |
| A new judge said nothing for 450 ms | Each page says whether the ledger holds its sender's victims. | The judge speaks once that holds for all but f of the routers that it has heard. |

`floodwatch evaluate --quick` printed the same tables before and after. So did 14 of 15 scenarios in virtual time. In the other, faint floods ended 0.1 s later.
The wavering ramp is tested on reports made by hand. The 120 sampled ramps of the earlier entry were not played again.

**A wrong guess.** We first bounded a class by the link's normal of ordinary packets. That is all packets less the classes, so it grew with the part of the flood that had not been learned. The bound now uses what is seen.

## A quarter of the cell, against f + e

We built the rule that the promise states: f + e + 1 witnesses of any class but short UDP raise an alarm. On one seed, with 54 floods and 150 harmless services, it changed nothing: no flood more was noticed, and no attack was false.
But 900,000 SYNs a second to an exempt prefix, through 3 of 8 routers, became an attack. That was so even when the witnesses had to last for 1 s and triple their links.

A link's report has no addresses, so traffic that the operator has excused gives the same reports as a flood with no victim. Such traffic mostly enters through a few routers. The rule was not kept, and the gap stays among the known issues.

## What stays

| case | the harmless history with the same reports |
|---|---|
| A ramp of the usual mix, or of short UDP, under 1.2% a minute | A morning, or a game that gains players |
| A short flood of the usual mix after a silence with no loss | A router that stalls, and stamps its backlog as it sends it |
| Every baseline is lost in a flood | A calm link of that size. The attack now ends after ten minutes with no owner, and the links learn anew. |
| A host with 75% of most links is named late | A crowd's burst. The share fades over 0.6 s, and a quicker one would name such bursts (argued). |

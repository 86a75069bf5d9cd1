# A flood's size after a silence, and a pulse before an attack

[The relay's fault runs](the-relay-under-faults.md) left two wrong answers in the fold. Both were found by reading, and then shown in virtual time by the last four tests of `runs/tests/runs/outages.rs`. Three of those fail without the cures.

## The next flood's figures

An attack is open when its owner goes deaf. Silence is not calm, so the victim's next flood joins that attack, and a verdict gives it that flood's vector, entrances and peak. A replay then shows calm between the two, and they come apart. The end took back the vector, if it differed. It kept the peak, and the entrances if the vector was the same.

| option | why not |
|---|---|
| Let the end lower the peak | Readers, the audit and the controller's ranking rely on a peak that never falls |
| End the first attack at once, and begin another | Nobody has heard its flood stop. If that goes on in a cell that is cut off, its rule would be withdrawn |
| Hold the next flood back altogether | The victim would be flooded with no rule for that vector, for as long as a replay takes |
| Make the join final once a verdict has it | It trades a wrong peak for two floods in one attack |
| **Take from the later runs only what a rule needs** | Chosen |

The runs after a silence of which somebody may yet tell add no size or entrance. If their flood is over, they add no vector either, since nothing is left to filter. If it goes on, its vector is recorded at once: that rule is right for the victim, whichever attack it ends up under.

A policy's threshold goes by the peak. So the size of a flood that goes on waits only for a judge's replay, and for 15 s at most from its confirmation. That is the price: after an outage of the servers, a flood that has outgrown its victim's open attack can meet a higher policy up to 15 s late, if the replay is that slow. A replay that is slower still leaves the wrong peak. So does a collector that stays cut off, since nothing says that it will return.

## The lost pulse

The first guess was that the pulse was taken for an error of dating. But the replayed run spans the pulse, a pause of under 2 s, and the recorded attack. The timeline asked whether the *middle* of the time before that attack lay in a pause, and dropped all of it if so. A pulse of 1.2 s before a pause of 1.5 s always was. It now keeps whatever the run's own onset and pauses set apart.

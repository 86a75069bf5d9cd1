# A flood ends by a test of its own

## The problem

In 0.5.0 an attack ended when the rule that began it had failed for 2 to 15 s. That rule asks for far more than "is it still there", so a flood that weakened ended and began again. And it had to be run on every open flood for as long as that lasted.

## The design

The test looks at all complete time since the flood was last seen, without the f loudest routers. It has two error rates:

| answer | when | wrong once in |
|---|---|---|
| seen | The samples are beyond the baseline's chance, and have at least half of the floor. | 8,000 looks, which only delays an end |
| calm | They rule out half of the flood's rate, or the rate that would begin it again. | 9 million |

An end takes at least 2 s, and at most 15 s of time in which the flood's witnesses were heard. So silence is no evidence, and a loss slows an end in proportion.

## What failed

The first version left 10 of 130 attacks open too long in `coarse`, and 3 of 126 in `unguarded`. The old code left 15 and 10. After the first three changes below, 1 and 0 were left. We made those three together, so we cannot say what each gained.

| what held an attack open | the change |
|---|---|
| One or two samples lay just beyond the flood's dated edge. At 1 in 32,768, one large packet stands for half of the floor for 26 s. | Samples delay an end only if they come as often as those of the thinnest flood that can be named. |
| A large mixed flood had one thin vector, which took its own 15 s. | Once another flood on the victim has stopped, an error of 1 in 400 will do. |
| The test kept the sampling weight of a router that had backed off. | It follows the weight of the median witness. |
| A crowd came during a SYN flood, and its handshakes held the attack for ever. | The rise in the victim's other traffic excuses them, also after that rise has been learned. |
| Calm passed for a sight once in 400 looks. That delayed one of 30 thin floods in a test. | Once in 8,000. |

Two traps for liars got through the first version:

- **A silent witness takes one of the f places of the loudest,** since it may still carry the flood. But its samples went on counting. So a liar could lose most of its own datagrams, forge the rest, and not be trimmed. We found this by reading.
- **A poisoned baseline stopped the search for the flood's last sight,** which subtracted every kept router's baseline. The flood was then seen for ever. A search with random lies found this on one of 24 seeds.

A cell that tolerates eight liars saw a flood of 14 Gbit/s through ten routers as 3.6 samples a second. That track held the attack for 11 s after its guard's had ended, in 2 of 320 floods of an outside generator. The guard was in another cell, so it was no sibling. Now the stop of the routers that are left out counts as a sibling's, if they had eight times the rest. Liars can stage that, and so cut the calm that ends a very thin flood from 15 s to 5.6. A flood of one sample a second has such a gap once in 270 tries.

## Backlogs

A collector that was paused gets several pulses at once. The search for a flood's beginning bridged the pauses, so two pulses 5.4 s apart became one attack. It now stops at any pause that would have ended the flood, and the track starts with the earliest pulse that lies in complete time.

## What is left

One GRE flood on a busy tunnel, whose routers lost 60% of their datagrams, stayed open for 13 s in `coarse`. The old code kept it open for 28 s. It has not been traced.

Of 800 floods from an outside generator, one mix of four vectors stayed open for 12 s, though its end had the right date. We guessed that a thin vector had been named only after the others had ended, and so took its own time. Letting such a track end with the rest changed nothing, so that was undone.

A GRE flood on a busy tunnel, at 1 in 16,384 with 60% loss, later stayed open for 5 to 12 s in eight scenes, with ends dated within 0.8 s. That is within the 15 s that a thin flood may take.

A host at 280,000 packets a second got 100,000 more, over a ceiling of 300,000. Its size read 367,000, since a flood that is mostly usual traffic drops its baseline. Keeping the baseline dated the end rightly, but read 45,000 to 55,000: few routers had the 1.5 times their baseline that makes a witness. A smaller rise would have had none, so we undid that.

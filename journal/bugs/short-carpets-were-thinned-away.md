# Carpets of a second were thinned away

**Found by** an independent test, run by a model.

**How it showed** Of 16 carpets of 150,000 NTP packets on a /24, 6 to 9 were never recorded, where 0.6.0 lost one. In the rig, 35 of 96 were named behind one collector, and now all are.

**Cause** A block keeps a quarter of such samples, and needs some 30 to rule scattered hosts out. The same made a carpet of 2 million packets a second on a /16 take 0.4 s.

**Fix** A block gets finer samples if a prefix in it lacks only those, and it has had under 64 after the time of a burst. That prefix must have 256 addresses, or each step of a sweeping carpet gets a name. A young name also waits for 128 samples if its other half has more than strays.

**What did not work** Senders did the same for each thin rise on more than one host. Split cells then named all 96, and lone vantages 52, where they name 38 and one. Wide carpets took under 0.3 s in each layout. But in `a_part_that_is_listed_in_a_carpet_is_an_attack_for_just_as_long`, one thin host ended after 18.8 s, where 18 are allowed. That was not traced, so the change of senders was taken out. Not thinning amplifiers' answers at all was not built, since heavy campaigns would pay for it.

**A second try** A sender took finer samples only for a rise that was 50 ms to 1.2 s old, had under its share of 64 samples, lay in both halves of a /24, and had no name. That passed the test above, which had failed while the blocks around a named carpet kept asking. Of 96 carpets, split cells named all instead of 19, and lone vantages 76 instead of 6. It was taken out again, for two reasons:

- A service on a /62 that failed over between lone vantages became an attack (`it_is_no_attack`). The guess is that a judge expects a block's shared baseline in thinned samples, so finer ones are a rise.
- The stretches of a fast sweep got names, and a young carpet's reviews have too few samples to show motion, so a random carpet lost a quarter of its name. Letting a carpet begin as moving cured that one, but another then failed.

**Cost** Such a block logs four to eight times the samples for 4 s. That was not measured in a campaign on real processes.

**Test** `a_thin_carpet_of_a_second_is_not_thinned_away`.

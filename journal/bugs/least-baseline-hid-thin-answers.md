# The least baseline hid thin floods that 0.6.0 named

**Found by** a comparison of ours with 0.6.0, on an outside generator.

**How it showed** On seed 9103 of its population, 95.7% were caught against 98.3%, which is one flood. Of 320 floods of 70 to 200 Mbit/s at 1 in 4,096, 13 on hosts were named only by 0.6.0, and one only by us.

**Cause** A host's [least baseline](../one-try.md#a-third-look) makes twins agree, but at that sampling an amplifier's flood then needs six or seven samples instead of four.

**Fix** It has had no independent test yet. The least baseline applies only where it also replaces the learning of a ramp's growth. Where samples are coarser, twins can differ anyway. Of those 320 floods, 53.6% are then caught by weight, where it was 51.6%, and 0.6.0 caught 52.4%. That is one seed, with 0.6.0 on real processes and ours in the rig.

**What did not work** Leaving three more samples out of each window caught as many, but moved one of 360 ramps in `rig gate ramps`.

**Cost** From about 1 in 3,000, a restart may more often change the date of a slow ramp of amplifiers' answers. That was not measured.

**Test** `no_least_baseline_hides_thin_answers_from_coarse_routers`, in the rig: 24 of 200 floods at the floor are named, and 51 with that fix.

# A few usual samples bore out routers in maintenance

**Found by** the case of an independent test, run by a model, which failed in one run of four.

**How it showed** Three of eight routers went into maintenance, and at once showed SYNs to a web server. An attack was recorded. In the rig that happened in 9 of 20 scenes, and in none if the flood began 50 ms later.

**Cause** The collector confirmed the flood before it had been told of the maintenance. The fold then only counted the witnesses in service, and one usual SYN makes a router a witness. Such a SYN could also date the flood before the maintenance.

**Fix** If a run began within a second of a maintenance, and has lasted under a second, the witnesses in service must have half of the flood's trimmed rate, or be over half of the routers in service without the f that may lie. A maintenance counts if it began before the flood's confirmation, and within a second of its date. A tracker reports each change of its witnesses while one is in maintenance, so a real flood is admitted once the others outweigh that one.

**Wrong guess** The least baseline was suspected, since it had just changed. The fault is older, and needs a race of some tens of milliseconds.

**What did not work** At first every run was held to that rule. An independent test showed that a collector which was cut off then lost real floods, 6 of 6. So the false attack remains possible during a cut. The floor cannot tell such witnesses from real ones: one sample in 50 ms reads as 20,000 packets a second at 1 in 1,000.

**Cost** In that race, a real flood that the routers in maintenance dominate was named 2 to 3 s late. If it lasts under a second, and few others show it, it is not recorded.

**Test** `nor_do_a_few_usual_samples_of_other_routers_bear_them_out`, in the rig. The two tests after it hold the opposite cases.

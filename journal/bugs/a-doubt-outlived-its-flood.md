# A judge was still doubted for a flood of 30 s before

**Found by** the simulator, with seed 93015116.

**How it showed** A judge restarted in a flood on whole links. The attack stayed open for 3 s after all three judges had reported calm.

**Cause** The judge had been doubted at the end of the flood before. A doubt expires after 2 s of uptime, but uptime stands still while nothing is folded. So the new run counted as that of a doubted, silent judge, which no answer to a handover ends for 5 s.

**Fix** A batch ends the doubt if the ledger holds no active run of its sender.

**Not chosen** Ending a doubt at each restart would also end those that are about the present flood.

**Cost** None is known.

**Test** `a_judge_is_not_doubted_for_an_earlier_flood`.

# Restarting a silent cell's judges ended its attack

**Found by** an independent test of the core, run by a model.

**How it showed** With five members, a flood's cell fell silent and its three judges were restarted together. The attack ended on the calm of another cell.

**Cause** A judge said that it held an attack only after 700 ms, since servers believe no calm that soon after a sighting. A restarted server knows of no sighting, and may end an attack after 250 ms.

**Fix** A judge that has not seen the flood holds from its first round.

**What did not work** Nothing was tried before it. The 700 ms had been reasoned for a judge that had just seen the flood.

**Cost** A few more words between a judge and its server after a start.

**Test** `a_new_judge_holds_an_attack_before_its_server_may_end_it`.

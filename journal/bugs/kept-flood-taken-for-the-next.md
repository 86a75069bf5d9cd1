# A kept flood was dropped as part of the next attack on its victim

**Found by** an independent test, run by a model, which also traced it. It had been a known issue with no known cause.

**How it showed** Without a quorum, 16 hosts got three floods each, and the quorum came back during the third. Seven to nine of the second floods were in no attack. With two pulses on each of 40 hosts, 30 of the first pulses were lost.

**Cause** A flood that did not get into the first verdict met its victim's next attack, which that verdict had opened. The node took any flood of which a judge had spoken in the last 2 s for that attack's own, whatever its dates. But a judge repeats a flood for up to 2 s after its end. The node's tests never showed it, since their stand-in for the judge falls silent at once.

**Fix** A recent word counts only if the flood's dates reach to the attack's start, or a wrong clock may have dated that. A flood whose victim has a later open attack is never opened. No flood of those tests is lost now.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_pulse_that_does_not_fit_the_first_verdict_is_recorded_beside_the_next_pulses_attack`.

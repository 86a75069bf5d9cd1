# A half-withdrawn route read `whole`, or `none`

**Found by** an independent tester.

**How it showed** A webhook failed during a withdrawal, and the flood returned. If the webhook had carried it out, the new attack was `whole` with no route. If it had refused, the attack read `none` under a standing route.

**Cause** The old stay went on record as withdrawn at the moment when the new attack wanted the route. So it overlapped that attack, or just missed it, and nothing said that its end was a guess.

**Fix** That row's reason says that its withdrawal was never acknowledged. The attack that found it so reads `unknown`, unless the output takes the route anew.

**Still open** That holds for the report. While the attack is open, the other lists leave withdrawn rows out, and say `none`.

**Test** `an_attack_that_finds_its_route_half_withdrawn_is_not_known_to_be_protected`.

# A flood that no rule matched read as mitigated

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** SYNs to a host whose NTP rules were still held read "1 of 1 mitigated" and "filtered". So did both floods at once.

**Cause.** The controller listed held rules for whatever attack kept them, and the page counted anything in force.

**Fix.** A held rule is listed for a new attack only if that has no vector or source port that the old one lacked. The page counts an attack as mitigated only if routes cover all of its victim, or rules do and their controller lists nothing else for it as waiting or refused. A fix in the page alone would have missed a flood below its policy's size, for which nothing is refused.

**Cost.** Rules that match a whole flood read *in part* while a sterner action is proposed.

**Test.** `a_held_rule_is_not_listed_for_a_flood_that_it_does_not_match` in the controller, and `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.

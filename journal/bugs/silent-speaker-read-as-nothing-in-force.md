# A silent speaker read as nothing in force

**Found by** an independent tester.

**How it showed** With the BGP speaker stopped, the page said "In force (0)" while the router held four routes.

**Cause** Those rows go back to `sending`, which did not tell them from routes that were never sent.

**Fix** A `sending` row with a `taken_ms` is in doubt, and its attacks read `unknown`. See [the decision](../what-counts-as-protected.md).

**Test** `what_a_silent_speaker_had_sent_is_not_known_until_it_is_back`, and in a browser "while a speaker is silent, what it had sent may be in force".

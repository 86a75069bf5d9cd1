# A denser part broke the carpet around it into halves and quarters

**Found by** the project's own tests.

**How it showed** 240 carpets on a /22, each with as much again on one /24, got 82 wrong names. They now get 8. With a later or louder part, 480 got 18, and now none.

**Cause** A part with five times the others makes those fail the test of parts, while its own half passes by luck. A review then dissolved the carpet into names that spared few of its addresses, or none. And a prefix that had been named or released still counted as spared.

**Fix** A carpet dissolves only if the rest is thin for the addresses that it has. Named and released parts are holes in each such comparison. Two halves that are both carpets are one.

**What did not work** We first took it for a wrong first name, and only joined the halves. That left 43 of the 82. The 8 that remain are first names.

**Cost** A carpet that narrows to three quarters must leave under a sixteenth of its samples outside those.

**Test** `a_carpet_that_begins_with_a_denser_quarter_is_not_named_by_halves`.

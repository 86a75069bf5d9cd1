# An attack never ended once longer prefixes covered its victim

**Found by** an independent test of detection, run by a model.

**How it showed.** A listed /23 was under attack, and both of its /24s were added to the list. The attack stayed open, and hid later floods.

**Cause.** The collector looked for a prefix's owner among flattened ranges, where one that is wholly covered has none. It then claimed calm under another key than the judge waited for. The property test allowed that answer.

**Fix.** Each listed prefix knows the one around it, and the lookup climbs. The property test demands the longest match.

**What did not work.** Nothing else was tried.

**Cost.** A few bytes for each listed prefix.

**Test.** `a_carpet_ends_after_longer_prefixes_have_covered_it`, in `lab/replay/tests/traps/revisions.rs`.

# A host that outlasted its carpet lost its samples just before its name

**Found by** the project's own tests, after an unrelated change had moved their random draws.

**How it showed** A carpet narrowed to 120,000 ACKs a second on one host, at 1 in 4,096. The host needs 9 s of samples, and was under no attack once the carpet had ended.

**Cause** A carpet releases a part for 9.6 s. When that lapsed, all samples in the log of the part counted as the carpet's again, and were dropped. The part was released again at once, and began from nothing.

**Fix** A key keeps its samples for a longest window after a release has lapsed.

**What did not work** Renewing a release for as long as samples come would let a liar keep any part out of its carpet. It was not built.

**Cost** None was measured.

**Test** `a_part_keeps_its_samples_when_its_release_lapses`.

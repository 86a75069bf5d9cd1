# A flipped bit beside the ledger was served as true, spread, or was never mended

**Found by** an independent tester, who flipped one bit in each file of a kind on a stopped member.

**How it showed.** That member gave wrong rates for good. An unconfirmed flood with a damaged date reached all three servers, and read as
open for years. A damaged profile was removed, and never copied again.

**Causes.** A file of traffic had one checksum, which a graph could not afford to check: it reads one account from each of a thousand files
of 320 KB. The lines of `unconfirmed.jsonl` had none. A peer named each profile only once in each run.

**Fix.** Traffic files have a checksum for the head and one for each 4 KiB, so a graph checks just what it reads. That adds 0.2% to a
file. Files of version 1 are checked whole until the scrub has converted them. Each line of `unconfirmed.jsonl` and `charts.jsonl` has a
checksum. Removing a damaged profile makes each peer list all of its files again. Traffic is scrubbed every two hours, and profiles every
two days.

A line that 0.8.0 wrote has no checksum, so damage to it before the first save of 0.9.0 is still believed.

**Tests.** `no_flipped_bit_changes_a_rate_and_the_scrub_has_each_mended`, `no_flipped_bit_changes_a_row` and
`damage_to_a_profile_that_nobody_reads_is_found_in_two_days_and_mended`.

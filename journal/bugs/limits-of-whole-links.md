# Limits of the test of whole links that stay open

**Found by** the project's own evaluation, and independent checks run by models.

**How it showed.** A crowd of 2.5 to 3 times raises an alarm. So can exports that catch up, and in a cell of under ten a service on two links with one liar. A very slow ramp is learned. Links that all lose their
baselines in a flood of the usual mix, and miss its end, abstain until `relearn --force`.

**Cause.** A link has only its counts, and in each case two histories give the same counts. A crowd of 2.9 times and a flood of 3 differ by less than a second's sampling noise. A backlog with no clock is the same
datagrams as a flood. Two honest witnesses and a liar are three honest witnesses. A slow ramp is growth. A link with no baseline sees a steady rate, whether the flood is over or goes on.

**Fix.** None. These were argued, and no change was measured.

**What did not work.** Each threshold can only be moved, which loses floods that are flagged today. Letting cold links learn after ten minutes would read clear in any longer flood. The ledger could decide that
case if it held each link's rate, which reports do not carry.

**Cost.** None.

**Test.** The `known_bug_` tests in `lab/evaluate/src/studies/stalls.rs`, `crates/score/tests/link.rs` and `crates/judge/tests/links.rs`.

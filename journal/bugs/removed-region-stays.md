# A removed region stayed clear in `watch`, and its attack open in the example

**Found by** an independent test of the readers, run by a model.

**How it showed** `watch --json` had clear as its last word. The example never printed the end.

**Cause** Both acted only on regions that were still listed.

**Fix** `watch` prints a last line of unknown. The example, and step 4 of the manual, take such a region's verdicts while another region is confirmed. They also trust a region that is unknown only for its cached exports, where the example never ended an attack.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_region_that_is_removed_keeps_its_history_and_gets_a_last_line_from_watch`, `the_example_ends_the_attacks_of_a_lost_ledger_and_of_a_removed_region`.

# A release that was sent again freed an attack that nobody had seen

**Found by** a model's review of an earlier fix.

**How it showed** The attack had begun before the first try, and was named after it.

**Cause** The zone went by the attack's onset. The commands and the page also gave the second hub the order's own key, so it could rank the order anew.

**Fix** The zone goes by the date of the verdict that named the attack, and by its onset only if its disk lacks that. A second hub gets the `resend_key`.

**What did not work** Nothing else was tried.

**Cost** Such a release reads its attacks' first verdicts.

**Test** `a_release_that_is_sent_again_covers_only_the_attacks_that_were_named_at_its_first_try`, which replaces a test of the node, and `commands_take_each_zone_from_the_hub_that_reaches_it`.

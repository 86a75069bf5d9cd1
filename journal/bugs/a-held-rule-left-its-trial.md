# A held rule left its trial

**Found by** an independent tester.

**How it showed.** A short reflection on a poller ended while the poller's region was unheard. Its rule dropped the service for the whole hold, and through a second attack that withheld the same rule.

**Cause.** Trials followed only open attacks. And a withheld rule was taken only from the latest attack, while the earlier one's grant kept it.

**Fix.** A trial goes on through the hold. An ended attack cannot be read, so a rule that more than f routers oppose is then withdrawn at once. If that rule was hiding its flood, the flood is named again, and read. What an attack withholds, its victim's earlier attacks give up too. A restart begins no trial of a held rule.

**Test.** `a_rule_stays_on_trial_through_its_hold_and_no_earlier_pulse_keeps_one_that_is_withheld`.

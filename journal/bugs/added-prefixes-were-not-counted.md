# Prefixes that were added by command were not counted

**Found by** an independent tester, on 0.8.0, in plain use.

**How it showed.** After `floodwatch prefixes add`, a new customer's traffic read 0, and a prefix that had changed hands stayed booked to its former customer, who could read it. That lasted until the next revision or a restart of each collector.

**Cause.** A version that changes only prefixes takes a short way into the trackers, which leaves the revision's plan as it was. The thread that counts traffic and samples floods followed that plan. The collector had two accounts of what it ran: the plan, and a version number beside it for its metrics. So the metric showed the new version.

**Fix.** `Shared` keeps the plan in use in place of the number, and both ways into force set it. The metric and the evidence thread read that one plan. Steps that 0.8.0 booked wrongly cannot be mended, since a step has no addresses.

**Test.** `traffic_is_booked_to_a_customer_whose_prefix_was_added_by_command` in `tests/vantage/profiles.rs`. The earlier tests in virtual time gave the new list to the publisher themselves, and so passed.

# A controller left messages to another that never had them

**Found by.** An independent test, run by a model.

**How it showed.** A restarted controller dropped its queue in favour of one that started after the attack. A zone's controller silenced the hubs' for all other zones. And any trouble of the senior, such as a misspelt customer, doubled every message.

**Cause.** The junior inferred from the senior's general health and empty queue that it had sent everything.

**Fix.** A report says which notifiers work, since when each has followed the floods, and which regions they hear. Only a message within those is left to the senior.

**Cost.** Two fields in the report. A message can come twice while its region reads unknown, and so can a campaign if the senior hears fewer regions.

**Test.** `nothing_is_left_to_a_senior_that_began_too_late_or_follows_other_regions`, and `a_junior_controller_sends_only_what_its_senior_may_not_have`, whose senior has a trouble.

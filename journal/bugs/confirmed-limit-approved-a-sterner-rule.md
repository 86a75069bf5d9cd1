# A confirmed rate limit approved a sterner rule

**Found by** reading, and in its second form by an independent test, run by a model.

**How it showed** A confirmed limit with no threshold became a later size's discard. And when a confirmed limit of 10 Mbit/s was relaxed to 20, the router got another policy's 100 kbit/s, which was only proposed.

**Cause** What a confirmation approved beyond its proposals was kept with no rate. So was what the last report showed in force. A rate that no policy had any more stood for every limit.

**Fix** Each approved rule has its rate. A confirmation also keeps the limits that the policies had when it was given, if the controller knows those, and an edited limit stands only for the mildest that is new since then.

**What did not work** On paper, the nearest rate, and the mildest of all. Both approve the sterner policy's limit once the confirmed policy is removed. I first kept the limits of the moment at which a controller read the order. An independent test showed that a controller which read it after an edit then withdrew the rule in mid-flood.

**Cost** If two confirmed limits are edited at once, the sterner is proposed anew. Removing the confirmed policy still passes for an edit if another rate changes too, or if the controller never had the old rules.

**Test** `a_limit_with_no_threshold_or_from_the_last_report_approves_no_sterner_rule`, `a_limit_that_is_edited_or_removed_approves_no_other_policys`.

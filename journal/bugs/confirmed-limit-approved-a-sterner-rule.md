# A confirmed rate limit approved a sterner rule

**Found by** reading, and in its second form by an independent test, run by a model.

**How it showed** A confirmed limit with no threshold became a later size's discard. And when a confirmed limit of 10 Mbit/s was relaxed to 20, the router got another policy's 100 kbit/s, which was only proposed.

**Cause** What a confirmation approved beyond its proposals was kept with no rate. So was what the last report showed in force. A rate that no policy had any more stood for every limit.

**Fix** Each approved rule has its rate. A confirmation also keeps the limits that the policies had when it was taken, and an edited limit stands only for the mildest that is new since then.

**What did not work** On paper, the nearest rate, and the mildest of all. Both approve the sterner policy's limit once the confirmed policy is removed.

**Cost** If two confirmed limits are edited at once, the sterner is proposed anew. So is an edited limit at a controller that first hears of the confirmation after the edit. One reload that removes the confirmed policy and edits the other's rate still passes for an edit.

**Test** `a_limit_with_no_threshold_or_from_the_last_report_approves_no_sterner_rule`, `a_limit_that_is_edited_or_removed_approves_no_other_policys`.

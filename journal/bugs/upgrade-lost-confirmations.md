# Confirmations were lost around an upgrade from 0.6.0

**Found by** an independent test, run by a model.

**How it showed** A route that was confirmed in 0.6.0 went with the state folder. A confirmation between the start of the new servers and that of the controller approved nothing.

**Cause** Its orders say nothing of what they approve, its reports name no policies, and its proposals no rule.

**Fix** A confirmation also approves what the last run reported in force for its attack by a person's word. One that names no policies counts under those of a run whose predecessor reported none. A Flowspec proposal with no rule stands for each.

**What did not work** On paper: letting such an order count under any policies. After a lost folder it would approve a later policy's blackhole.

**Cost** A new twin proposes anew what 0.6.0 confirmed under a threshold.

**Test** `a_route_that_0_6_0_confirmed_outlasts_the_folder_and_approves_no_more`, `a_confirmation_before_any_report_of_policies_counts_at_the_first_run_alone`, `a_proposal_of_0_6_0_names_no_rule_and_stands_for_each`.

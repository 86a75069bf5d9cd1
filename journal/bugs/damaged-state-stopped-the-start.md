# A damaged state file stopped the controller

**Found by** its author, who kept it as a limit.

**How it showed** One flipped bit left every new flood unmitigated, and every route in force, until a person came.

**Cause** The lost line might be the only word of a route, so the controller would not go on without it.

**Fix** It starts from the sound lines, and treats the whole ledger as done while it was away. The sweep that follows an absence then withdraws what any attack or order could have left.

**What did not work** I weighed sweeping only the claims that survive. One line can hold a claim and its route.

**Cost** Outputs get a withdrawal for every past victim, last in line. Holds wait up to a minute for the history. A lost route of an unconfirmed flood or of former rules is not found. If the lost line was a release, its order is obeyed until the orders are read. A header that names a later version still stops the start.

**Test** `whatever_damage_takes_from_the_state_a_route_lasts_its_hold_and_no_longer`, `a_damaged_state_file_stops_no_start_and_strands_no_route`.

# The last clear of a server that was cut off ended a hold

**Found by** the simulator, with five servers.

**How it showed** Both servers that a controller followed were cut off. It released a route, though a new attack had been recorded within the hold.

**Cause** A hold ran on leases, and a lease outlasts the cut by up to 1 s.

**Fix** A hold that is over asks for the statuses, which only a server with a quorum confirms. It ends once the plan has every verdict that this read names.

**What did not work** It had been argued that waiting only moves the window. That is so for an alarm after the hold's end, which can always cross the withdrawal. But one within the hold need not.

**Cost** Each release comes one read later.

**Test** `the_last_clear_of_a_server_that_is_cut_off_ends_no_hold`.

# The demo's table named the /24 and not the victim

**Found by** a trial of the manual, run by a model.

**How it showed** The row of a region under attack named 10.8.113.0/24, above a line that named 10.8.113.77/32.

**Cause** The demo gave the table no open attacks, so it fell back on the verdict's `targets`.

**Fix** The demo keeps the attacks that its verdicts begin and end, and draws the table as `watch` does.

**What did not work** Nothing else was tried.

**Cost** The row has the attack's size at its start.

**Test** `the_demo_tells_a_flood_from_a_vpn_and_a_lie_and_leaves_nothing_at_ctrl_c`.

# A quiet link in a small cell was no witness

**Found by** the project's simulator.

**How it showed.** With seeds 10593373 and 70137939, a cell of about five with a liar raised its alarm late or never. Seed 9557846 had once shown the like.

**Cause.** Each link had an equal part of the cell's floor. Seven times 12,600 packets a second stayed under it.

**Fix.** Notes carry the median link's normal, which liars cannot choose. A quieter link has that much less of the floor, down to a host's 20,000 packets a second.

**What did not work.** Shares of the sum were dropped on paper. One liar moves the sum, and busy links would need more than before.

**Cost.** A smaller service on two quiet links can now join a liar in a false alarm.

**Test.** `a_quiet_link_in_a_small_cell_delays_no_alarm` in `lab/sim/tests/seeds.rs`.

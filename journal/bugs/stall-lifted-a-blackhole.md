# A stall of ExaBGP put a diversion in a blackhole's place

**Found by** an independent test of the controller's fixes, run by a model.

**How it showed** Two outputs reached one peer, and ExaBGP stood still for 3 s. The diversion replaced the blackhole until that was repeated, which took seconds at a low `pace`. A restart of the controller did the same.

**Cause** The relay [hangs up on every output in a stall](hung-exabgp-got-dead-lines.md), and forgot what each wanted. It could not tell an output's next connection from another output's.

**Fix** An output names itself in its socket's name: by its controller's state folder, and its own name. What an ended connection wanted counts for that controller's other outputs until its output has spoken of the route again. It keeps no other controller from withdrawing.

**What did not work** I weighed having the controller send its blackholes first. The outputs learn of the hang-up one by one, so the diversion can have left by then.

A test of this fix, run by a model, gave up the blackholing output, whose blackhole then came back at each diversion and release. A controller's name now covers its BGP outputs too, and changes when one is given up.

**Cost** The relay runs until ExaBGP restarts, and has the fault until then. If a state folder is emptied with a blackhole in force, that outlasts the same controller's diversion of the prefix, until it is ordered and released.

**Test** `a_blackhole_outlasts_its_connection_for_its_own_controller_alone_until_its_output_has_spoken`, and with ExaBGP and BIRD `neither_a_stall_of_exabgp_nor_a_restart_puts_a_diversion_in_a_blackholes_place`.

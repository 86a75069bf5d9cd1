# A crowd elsewhere in its block hid a carpet of GRE

**Found by.** A test of the project's own, as a known issue.

**How it showed.** A game on one /26 excused GRE on another.

**Cause.** Any harmless traffic in the block explained GRE.

**Fix.** As for ICMP, only traffic to the same addresses does. ACKs and UDP to steady ports are unchanged, since a service can spread those unevenly over its hosts.

**Cost.** None was seen.

**Test.** `lab/rig/tests/rig/carpets/company.rs`: `a_crowd_elsewhere_in_its_block_hides_no_carpet_of_gre`.

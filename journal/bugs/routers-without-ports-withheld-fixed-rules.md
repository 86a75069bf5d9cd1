# Routers that export no ports withheld fixed rules

**Found by** an independent tester, before the release.

**How it showed.** Two of four routers exported no ports, and a tenth of the victim's traffic was QUIC. Under an NTP reflection the fixed rules were withheld, and the flood passed. 0.8.0 filtered it.

**Cause.** A test of a field that the export lacks counts as a match in the calm. That is right for a mined rule, which the calm must show to be harmless. A fixed rule spares ordinary traffic already, and is withheld only on evidence of a service. Any long UDP packet without ports passed for that evidence.

**Fix.** A fixed rule is weighed without the calm samples whose hidden ports leave its test open. They leave the whole too, so that they dilute no service that the other routers show. Counting only sure matches was rejected: it would also have ignored flows with merged TCP flags, and tests of an ICMP type. Mined rules still spare whatever may match.

**Cost.** A fixed rule does not spare a service that enters only by routers which export no ports, as in 0.8.0.

**Test.** `routers_that_export_no_ports_withhold_no_fixed_rule_and_hide_no_service_that_the_others_show`.

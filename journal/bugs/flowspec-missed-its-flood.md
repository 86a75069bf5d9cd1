# Rules matched none of their flood, and counted as covering it

**Found by** an independent test of the exports, run by a model, and a trial of the manual, run by a model.

**How it showed** DNS answers of 1,232 bytes, and fragments of TCP, got rules that matched nothing, and `otherwise` did not divert them.

**Cause** The rules and detection each had their own idea of a vector. Holding one against the other also showed NTP of 286 to 300 bytes, short NTP of one size, first fragments of UDP, and ACKs with SYN or RST.

**Fix** `dns` is covered only with `broad`, since no length parts its floods from ordinary answers. `broad` gains rules for all DNS, the other fragments and those flags. Detection names `ntp` only where its rule matches.

**What did not work** I weighed widening the rules themselves. A hold keeps only what is in force, so an upgrade would have lifted every held rule. So rules were only added.

**Cost** With `otherwise`, every DNS flood is diverted as well as filtered. A flood of short NTP packets is named `udp` or `reflection`. `ack`, `dns` and `fragment` take one or two more rules with `broad`. Short later fragments of a reflector's answers still pass without it.

**Test** `a_vector_is_covered_only_if_its_rules_match_every_packet_that_detection_counts_as_it`, `without_broad_no_rule_matches_what_detection_takes_for_ordinary`.

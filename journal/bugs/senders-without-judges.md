# Shrinking beside a dead server, or a recovery, stranded collectors

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** A cell's only remaining judge was dead, or all were gone after a recovery. Its collectors never learned of their new judges, and the region read unknown.

**Cause.** A sender knew no servers but its present and former judges. `apply` checked that a cell kept a judge, and not that the judge was up.

**Fix.** A sender's file and parts list the other servers too, and it asks them while no judge answers. Firewalls may admit only the judges, so `apply` also needs an answer from one remaining judge of each cell that loses one.

**Cost.** `other_servers` is a new key in senders' files, which 0.4.0 refuses. It is absent where every server is a judge. A sender that was issued by 0.4.0 gains it with the next revision.

**Test.** `collectors_whose_judges_are_all_lost_learn_of_a_recovery_from_another_server` and `a_cell_is_not_left_with_only_a_dead_judge` in `tests/runbooks/slips.rs`.

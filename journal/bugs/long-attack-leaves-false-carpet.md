# After long floods on some hosts, their usual traffic was a carpet

**Found by** an independent test of the core, run by a model.

**How it showed.** Eighteen tunnel gateways in a /24 were flooded for 200 s. Afterwards their unchanged GRE was recorded as a carpet on the /24, again and again.

**Cause.** A host under attack gives no samples to the blocks around it, and those went on learning. So their baselines lost its usual traffic.

**Fix.** While samples are kept from a block, it learns nothing if some class of packets has under half of its usual count. Its baseline then stays above half of the truth, and a rise needs three times.

**What did not work.** Passing on the classes that have not risen was considered, and fails when the flood is of the service's own kind. Freezing every block around a victim was too: a large block nearly always has one.

**Cost.** Such a block learns nothing of any class meanwhile.

**Test.** `long_floods_on_some_hosts_do_not_make_a_carpet_of_their_usual_traffic` and `nor_do_floods_of_the_same_kind`, in `lab/replay/tests/traps/carpets.rs`.

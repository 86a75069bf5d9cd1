# A part that got its own row in mid-flood stayed an attack

**Found by** an independent test of detection, run by a model. [An earlier fix](new-list-moves-addresses.md) caused it.

**How it showed.** A /24 with 40 kpps of tunnels got a carpet of ten times that, and the operator listed one of its /25s. After the flood, the tunnels held the attack on the /25 open for good.

**Cause.** The new key was attacked before it could learn, so it weighed the attack's kinds with no normal.

**Fix.** It takes the normals of the block that it counted for, up to a fifth of what each router brought it just before the revision. It stays cold, so its first calm samples replace those. Any cold key now counts the normals that it has.

**What did not work.** Two simpler shares were dropped on paper. The block's whole normal hides the flood on a small part. A share by addresses is too low for the customer who has most of the traffic, and who is the likeliest to get a row.

**Cost.** A part whose flood is smaller than its own service can still stay an attack. The block's normal does not say which part the service is in. For the same reason, a part beside a busy neighbour loses its attack if its flood falls by over two fifths. That is new with this fix, as an independent test of detection, run by a model, found. Each has a `known_bug_` test.

**Test.** `a_part_that_is_listed_in_a_carpet_is_an_attack_for_just_as_long`, in `lab/replay/tests/traps/revisions.rs`.

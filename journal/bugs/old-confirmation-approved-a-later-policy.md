# An old confirmation approved a later policy's blackhole

**Found by** an independent test, run by a model.

**How it showed** A second controller, or one with an empty folder, announced a blackhole that was only proposed. Taking back a release approved a blackhole that had never been listed. A confirmation that came 3 s late carried out nothing for a flood of two vectors.

**Cause** Each controller worked out what was approved from its present rules.

**Fix** [The order holds what was proposed](../what-a-confirmation-approves.md).

**Cost** An order takes up to 15 kB more. A blackhole with no threshold stays listed as proposed during a release.

**Test** `a_confirmation_approves_no_blackhole_of_a_later_policy` and the three after it.

# A carpet on a wide prefix hid a flood in another customer's prefix inside it

**Found by** an independent test of the core, run by a model.

**How it showed** With a carpet open on a listed /16, a flood on a host of a /24 that was listed inside it got no attack. The /16's attack gained its vector.

**Cause** Collectors and judges count an address for its longest listed prefix alone. Servers asked only whether the attack's prefix contained it.

**Fix** An attack covers a flood only if no listed prefix lies between them. That holds for open attacks, ended ones and floods that share a verdict.

**What did not work** Nothing else was tried.

**Cost** A few searches of the list for each flood that lies inside a wider attack.

**Test** `a_carpet_covers_no_flood_in_a_prefix_that_is_listed_apart`.

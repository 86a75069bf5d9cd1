# A carpet stood for a kept flood that began before it

**Found by** the simulator, in seeds 50251522, 50260225 and 50311241.

**How it showed** In an outage a /24 was flooded, and its /20 from 0.4 s later. Only the /20 was recorded, so the first flood's start was in no attack.

**Cause** A wider attack covered a flood that was dated up to 2 s before it. That slack was meant for a carpet's own parts, which are dated a little apart from it.

**Fix** A kept flood notes when it was first confirmed. A wider attack covers its start only if it had begun by then. No part of a carpet is confirmed before the carpet has begun, and with a quorum a flood that is would have had its own attack. The simulator now demands the same.

**What did not work** On paper, an exact rule on the dates. A host that a judge of another cell names is often dated a few samples before its carpet, and each would get a record.

**Cost** The kept floods have format 4. One from an older format counts as confirmed when it was last seen, as before.

**Test** `a_carpet_does_not_stand_for_a_kept_flood_that_was_confirmed_before_it_began` and `but_for_a_part_that_is_only_dated_a_little_earlier`, in `crates/node/tests/node/covered.rs`, and the three seeds.

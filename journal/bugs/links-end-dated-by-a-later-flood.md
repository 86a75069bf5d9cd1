# An attack on whole links was dated to end with a later flood

**Found by** an independent check of clients' records, run by a model.

**How it showed** A flood on whole links stopped at 94 s. Its attack was dated to end at 102.7 s.

**Cause** Another cell's collector was not heard, so the attack stayed open. At 102.5 s a carpet filled the first cell's links. That counted as a sighting, and then the carpet's attack took its place. We had blamed the collectors' lost state, which only caused the silence.

**Fix** A server notes when the flood was last seen before its own cells were calm. If a victim's attack takes its place within 5 s of that calm, this is its end.

**What did not work** On paper, taking any pause in the sightings. A server that was cut off has pauses that the flood had not.

**Cost** None measured. A later flood with no victim still lengthens the attack, [as in an outage](two-floods-in-one-open-attack.md).

**Test** `nor_does_a_victims_later_flood_that_takes_its_place`, in `crates/node/tests/node/links.rs`.

# A hub listed a release as ended, though it stood

**Found** among the known issues, which name no finder.

**How it showed** A host was released, and then its /24 with an older preview. The hub listed the first release as ended, and as lacking in the other zones.

**Cause** [The second release ends none that is about later attacks](second-release-revived-a-blackhole.md), but only the attack's zone knows of those. The other zones ended it, and a hub took any zone's word.

**Fix** A release is not ended while it stands in a zone that also has the later order. The zones where the wider one has taken its place are not `missed`.

**Cost** None. It is still listed as ended until the wider release reaches the attack's zone.

**Test** `a_release_is_listed_as_ended_only_if_a_wider_one_has_ended_it_in_its_attacks_zone`.

# Finer samples cost a full tracker one of its floods

**Found by** an existing test, after [the fix for short carpets](short-carpets-were-thinned-away.md).

**How it showed** 63 of 64 floods were named behind routers that had run out of room.

**Cause** A search of the commits led to the finer samples for thin blocks. Probably those took room that a host needed.

**Fix** No block gets finer samples while more routers than may lie are short of room.

**What did not work** I first blamed the change to the least baseline.

**Cost** In such a tracker, short carpets and those of ACKs are as hard to name as they were without finer samples.

**Test** `overrun_routers_name_floods_of_under_twice_their_services`.

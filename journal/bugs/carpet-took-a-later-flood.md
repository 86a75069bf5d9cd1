# In an outage, a carpet took the vector of a flood that began long after it

**Found by** an independent test of the core, run by a model.

**How it showed** The quorum was lost before a carpet's end was recorded. A flood on one of its hosts began 11 s later. The carpet's record had that vector, and an attack on whole links was recorded beside the host's.

**Cause** Any flood inside an open carpet was added to it. And without a quorum the host's flood is doubtful, which explained no flood on the links.

**Fix** A flood is added only if it began before the carpet had been gone for 2 s, or while silent witnesses hold the carpet. A doubtful flood with no attack of its own explains the links.

**What did not work** Adding it whenever there is a quorum was rejected on paper: the quorum returns before the calm is told again. At first any hold counted, but a judge that has just started holds every attack, so the tester's script still failed.

The same path added a host that had its own attack to the carpet, whenever a server was cut off. Once carpets took in their hosts' sizes, that made a peak five times too large. Only a flood with no attack is added now.

**Cost** None measured.

**Test** `a_carpet_that_awaits_its_end_in_an_outage_takes_nothing_from_a_later_flood_inside_it` and `a_carpet_takes_nothing_from_a_host_that_has_its_own_attack`.

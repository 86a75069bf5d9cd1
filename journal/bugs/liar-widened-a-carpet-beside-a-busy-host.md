# A liar widened a carpet beside a busy neighbour

**Found by** a search of generated carpets, run by a model.

**How it showed** Behind lone vantages, a carpet on a /26 was named as the /25 on which a liar claimed a crowd.

**Cause** Where a block stands only with its loudest routers, those choose the names of what is listed as unconfirmed. Such a name could then pass the rule against its own quiet areas.

**Fix** A name that stands without the loudest routers is chosen again without them.

**What did not work** The lead said that a liar hid such a carpet. None of five kinds of lie did, in three layouts. One delayed it by 1.4 s.

**Cost** None was measured.

**Test** `a_liar_widens_no_carpet_beside_a_busy_neighbour`.

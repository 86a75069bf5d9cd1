# Commands and the page took one hub's old list for the truth

**Found by** an independent test, run by a model.

**How it showed** With each hub cut off from another zone, `history` exited 0 before its end, and the wall showed an ended attack for the live one. `prefixes list` showed a removed prefix. A cut-off controller was called down, and its attacks not mitigated.

**Cause** Each took one whole answer, or ignored `missed`. `up: false` also stood for not known. A server with no quorum gave its prefix list as current.

**Fix** `history` reads on to an empty page. `attacks` and the page ask for lacking regions by themselves, and the page keeps what it had if no hub has news. `prefixes list` prefers a whole list, and else warns. A controller has `out_of_reach`.

**What did not work** Lists with further pages are not merged, since only a hub knows their order. They still carry the warning.

**Cost** More requests while a zone is cut off.

**Test** `commands_take_each_zone_from_the_hub_that_reaches_it`, and in the browser "each zone's attacks come from the hub that reaches it, and stay when none does" and "a controller in a zone that is out of reach is not called down".

# A proposal was listed beside the route that it proposed

**Found by** a review of an earlier fix, by a model.

**How it showed** With one victim in two regions, `diversions` still asked for a confirmation after the route was in force.

**Cause** Only the page left such proposals out.

**Fix** The server leaves them out, for every reader.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `a_proposal_is_left_out_only_while_routes_of_its_kind_cover_it`.

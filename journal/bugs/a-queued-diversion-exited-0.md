# A queued diversion exited 0

**Found by** reading the code.

**How it showed** `divert` of a prefix exited 0 while its route was queued, if any route inside it was announced.

**Cause** Routes inside the prefix were taken for pieces of the order, and one was enough.

**Fix** One output must have all the outermost routes.

**Test** `a_diversion_is_not_taken_while_its_own_route_or_a_piece_of_it_is_queued`.

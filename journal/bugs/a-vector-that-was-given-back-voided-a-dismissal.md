# A vector that was given back voided a dismissal

**Found by** reading the code.

**How it showed** An attack kept its route after `dismiss`, if the ledger had given one of its vectors back to a nested attack.

**Cause** A controller keeps every vector, since a rule may hide it. So it took the attack to have outgrown what the giver saw.

**Fix** The controller notes which vectors the ledger no longer lists, and forgets them at a new dismissal.

**Test** `a_dismissal_is_not_outgrown_by_a_vector_that_the_ledger_has_taken_back_until_that_returns`.

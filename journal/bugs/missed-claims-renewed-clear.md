# A judge that missed the claims renewed clear in a flood that only its sum would confirm

**Found by** a model, by reading, when [clears in a flood](../clear-in-a-flood.md) were first traced.

**How it showed** In a split cell or behind lone vantages, link pages that arrive without their claims kept a region clear for as long as the flood lasted.

**Cause** A sender withholds its calm only for a flood that it has confirmed itself.

**Fix** A sender with a part of a cell flags its pages while it has claims that add up with others'. A judge finds no calm while more than f routers are flagged and it holds no claims of theirs.

**What did not work** Two designs were rejected on paper. A sender could withhold calm until a note acknowledges its claim, but each claim might reach another judge, and a few lone vantages do not break a quorum. Flagging any page of claims would read unknown under loss for 30 s after every attack, while senders repeat their calm.

**Cost** The tables of `evaluate --quick loss harsher liars life` are the same. A split cell in which a liar keeps a claim standing can read unknown under heavy loss; that was not measured. A judge that hears other claims of the same sender still renews clear, and so does one that misses a guard of no more than the cell's f routers.

**Test** `a_judge_that_misses_the_claims_of_a_split_cell_finds_no_clear_either`.

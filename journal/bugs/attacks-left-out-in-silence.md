# A list of attacks was short beside a lost slot, and did not say so

**Found by** a reading of [the fix for lost slots](one-lost-slot.md) against the promises, by a model.

**How it showed** With a slot lost on every server, pages of attacks left out those that began or ended in it, and looked whole. Writing the test showed a second fault: a server that had indexed the slot before it was lost answered 503 at that page for good.

**Cause** A page had no way to say it. And the index was made again only when a hole was filled, not when one opened.

**Fix** A page that passes a lost slot, or leaves out an attack whose end is lost, has `incomplete`. `floodwatch attacks` warns, and the page's search says so. The index is made again once a slot that it has read is lost everywhere.

**What did not work** On paper, a 503 at the hole: no reader could then page to anything older, and one slot would cost far more than its own verdicts.

**Cost** Every server makes its index again at about the same time, and answers 503 for the history until that is done. A search by time also has the mark if the hole is long before its `since`, since an attack that began there may have lasted.

**Test** `a_search_goes_past_a_slot_that_was_lost_after_it_was_indexed_and_says_so`, and `a_slot_that_every_server_loses_stops_no_start_no_backup_and_no_paging`.

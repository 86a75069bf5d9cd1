# A list of attacks was short beside a lost slot, and did not say so

**Found by** a reading of [the fix for lost slots](one-lost-slot.md) against the promises, by a model.

**How it showed** With a slot lost on every server, pages of attacks left out those that began or ended in it, and looked whole. Writing the test showed a second fault: a server that had indexed the slot before it was lost answered 503 at that page for good.

**Cause** A page had no way to say it. And the index was made again only when a hole was filled, not when one opened.

**Fix** A page that passes a lost slot, or leaves out an attack whose end is lost, has `incomplete`. `floodwatch attacks` warns, and the page's search says so. Readers pass over the rows of a slot that was indexed before it was lost everywhere.

**What did not work** On paper, a 503 at the hole: no reader could then page to anything older, and one slot would cost far more than its own verdicts.

The first fix made the index again instead. Every server did so at about the same time, and answered 503 for the history for 5 s or more. One that restarted meanwhile answered from its half-written rows, learned of the loss again, and went back to 503. The runbook's test met that once, under load.

**Cost** A search by time also has the mark if the hole is long before its `since`, since an attack that began there may have lasted.

**Test** `a_search_goes_past_a_slot_that_was_lost_after_it_was_indexed_and_says_so`, and `a_slot_that_every_server_loses_stops_no_start_no_backup_and_no_paging`.

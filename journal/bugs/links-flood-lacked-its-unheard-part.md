# A flood on whole links lacked the part that fell in an outage

**Found by** the author of [spells](../spells.md), a model.

**How it showed.** A flood of 15 s was recorded with 5.

**Cause.** A sender dropped each spell whose alarm the judges had raised, however little of it they had heard.

**Fix.** After a pause in the notes, it sends those spells as parts. A judge weighs them after half a second, before calm can end their attack, and only while the ledger has an attack on whole links. So a victim's flood gets no second record.

**What did not work.** A part that lies before the alarm becomes an attack of its own, since a shown date never changes. Holding the alarm back until the parts have come was dropped on paper: a lone vantage may ask for a note only every 2 s.

**Cost.** One more flag in a page of spells.

**Test.** `an_alarm_whose_flood_ends_in_an_outage…` and the next two in `lab/rig/tests/rig/links.rs`.

# Short cuts and quick restarts were not replayed

**Found by** an independent tester.

**How it showed** A cut of 3.8 s lost the short floods at its start, one of 2.7 s dated floods late, and a quick restart joined two floods.

**Cause** Only a hole of over a second that repeats had not filled was replayed. Repeats come newest first.

**Fix** [Missed time is a debt](../missed-time-is-a-debt.md). An outage is owed from its first moment.

**Test** `no_length_of_a_cut_loses_a_short_flood_at_its_start`.

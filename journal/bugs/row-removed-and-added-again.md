# A flood was learned after its row was removed and added again

**Found by.** An independent test, run by a model.

**How it showed.** A GRE flood went on while its prefix was removed and listed again. It was never named again.

**Cause.** Addresses that return to the list started cold, however briefly they had been away.

**Fix.** Their keys are kept for five minutes, and a row that returns to them in that time is treated as an edit of the removed one (`removals.rs`). A row that was never warm stays cold, and so does the end of an exemption.

**Cost.** The keys of a removed row hold their room for five more minutes. A collector that restarts in the gap forgets the row.

**Test.** `a_row_that_is_removed_and_soon_added_again_has_its_baselines`, in the rig.

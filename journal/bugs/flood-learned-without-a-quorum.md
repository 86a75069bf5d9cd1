# A flood near its limit was learned while the ledger had no quorum

**Found by** reading, and then shown in virtual time.

**How it showed.** Two collectors each had half of a flood that was half as much again as the ceiling. The quorum was lost for three minutes. When it returned there was no attack, and the flood was normal.

**Cause.** Senders learn what they claim unless the judges are unheard, or say that they know of a flood which is not recorded. The judge confirmed this one only most of the time, and each note from between let the senders learn for 4.8 s.

**Fix.** One note that is behind stops that learning for the longest window, whatever other notes say.

**What did not work.** Nothing else was tried.

**Cost.** Behind lone vantages or in a split cell, a new service is learned up to 10 s later after any flood's onset, and not while a cut-off judge sees a flood.

**Test.** `nor_while_the_ledger_has_no_quorum`, in `lab/replay/tests/traps/cuts.rs`.

# After a restore an old confirmation outranked a new release

**Found by** reading the code, in an independent test of the controller, run by a model.

**How it showed** A second test showed it on real processes: after a restore, `release` exited 0 and a confirmed blackhole stayed.

**Cause** A confirmation takes back the releases with lower numbers, and a restored ledger uses numbers again.

**Fix** When the ledger is seen to be restored, saved confirmations become older than any order.

**What did not work** Nothing else was tried.

**Cost** None known. Nothing was measured.

**Test** `a_confirmation_from_before_a_restore_takes_back_no_later_release`.

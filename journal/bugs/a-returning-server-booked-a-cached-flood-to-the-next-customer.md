# A returning server booked a cached flood to the next customer

**Found by** reading, and shown by a test. A flow cache told of a flood from before its prefix changed hands. A server that had missed two versions booked it to the new customer, who could then read it.

**Cause.** That server still had the old version, but did not know when it had ended. The ledger dated only the last change.

**Fix.** The ledger's state keeps the dates of the last 256 versions. A flood in the time of a version that the server never had still goes by a later one.

**Test.** `a_flood_before_a_change_goes_by_the_old_row_whichever_versions_the_server_missed`.

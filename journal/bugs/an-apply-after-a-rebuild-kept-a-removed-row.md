# An `apply` after a rebuild kept a removed row

**Found by** an independent tester.

**How it showed** An exported exemption was removed while a zone was down. The `apply` that ended the zone's rebuild came before the hubs had forwarded the removal, and the zone kept the exemption for good.

**Cause** The export was of another ledger now, so its rows counted as the folder's writes, and got a new stamp.

**Fix** Exported rows keep their entries. One that the recovery has lost ranks just above the zone's entry, and so below any later change elsewhere.

**The same mistake elsewhere** By reading, the opposite edit was lost: if the folder removed an exported row after a rebuild, that zone kept the row as the API's. A folder's edits now count from its export, whichever ledger that is of.

**Test** `every_zone_ends_with_the_last_write_of_each_row`.

# A server did not start on a full disk

**Found by** a review of the ledger, which stated it as a limit.

**How it showed** A server that was restarted on a full disk waited for space, and judged and answered nothing meanwhile.

**Cause** A start appends the slots of the journal's last writes to the archive again, in case they were never synced. Nothing else in a start needs space.

**Fix** If that finds the disk full, the server reads those slots back, past the kernel's cache, and goes on if they are whole.

**What did not work** I could not make it happen at first: with few slots, the copy fits in the file's last block. Always skipping slots that read back whole would be simpler, but the cache may keep a page that a failed sync never wrote, so a copy is still made wherever there is room.

**Cost** None. A first start, and one after a power cut that lost such a slot, still wait for space.

**Test** `a_store_opens_on_a_full_disk_unless_a_slot_must_be_written_again`.

# Two changes of one prefix left the zones different for good

**Found by** two independent tests, each run by a model.

**How it showed** Each hub was 40 ms from one zone, and each got a change of the same row. Both answered 200. One zone then protected the prefix, and the other read clear under a flood on it. The hubs listed it as protected.

**Cause** Each zone took the changes in the order of their arrival. The hubs compared only the lengths of the lists.

**Fix** After its writes, a hub repeats the change as a dry run. If the zones answer differently, and still do after half a second or more, it writes again. After twelve such checks it answers `zones-missed`. The change that wrote last has thus seen all zones agree. The prefix list names a zone whose row has other terms.

**What did not work** I first wrote again whenever any zone lacked the rows. An independent test showed that this undid a later, acknowledged change. Two more on paper. Writes under `if_version` conflict with changes of unrelated rows, and a write that changes nothing takes no version, so two retries can swap their rows and both succeed. A stamp on each row, as orders have, needs a mark for each removed row for ever.

**Cost** One more round trip to the zones for each change. It was not timed.

**Test** `changes_of_one_row_that_cross_leave_the_zones_alike`, `a_change_that_is_still_being_checked_does_not_undo_a_later_one` and `a_prefix_list_says_so_if_a_zone_has_other_terms_or_no_quorum`.

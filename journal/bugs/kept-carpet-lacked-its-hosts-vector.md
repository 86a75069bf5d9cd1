# A kept carpet stood for a host's flood, and lacked its vector

**Found by** an independent test of the latest fixes, run by a model.

**How it showed** In an outage, a short SYN flood came through another cell to a host inside an NTP carpet. The carpet's record had only NTP, and the host had none.

**Cause** Floods were added only to carpets that are open. A kept carpet that is over begins and ends in one verdict.

**Fix** That verdict takes the vectors of the kept floods that the carpet will cover.

**What did not work** Nothing else was tried.

**Cost** None measured. The carpet's size still leaves out such a flood.

**Test** `a_kept_carpet_has_the_vectors_of_the_floods_that_it_stands_for`, in `crates/node/tests/node/covered.rs`, and `known_bug_a_kept_carpets_size_lacks_a_hosts_flood_through_another_cell`.

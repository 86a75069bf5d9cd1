# The offered row could not end an attack of fragments

**Found by** an independent tester, with NFS over UDP. `dismiss --expect` added a row for all of `udp`. The attack stayed open, and the row hid other UDP floods for a week.

**Cause.** A row counted as fitting the vector `fragment` if it matched first fragments or later ones. No single row matches both.

**Fix.** No row is offered for that vector, or for a profile of which over a tenth is fragments. The dismissal now keeps the service unmitigated by itself, and `floodwatch expect` can add the two rows.

**Test.** `it_is_as_narrow_as_the_profile_allows_and_none_for_a_mixed_flood`.

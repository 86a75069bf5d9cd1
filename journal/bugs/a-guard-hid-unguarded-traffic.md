# A guard's sum hid a customer's unguarded traffic

**Found by** reading the code.

**How it showed** A customer with guarded and unguarded prefixes read low if its guarded traffic entered at the guard itself.

**Cause** Only the larger of the entrances' and the guards' sums counted, and the unguarded prefixes were only in the first.

**Fix** They count in both. The larger of U + E and U + G is U plus the larger of E and G, so no third figure and no new format is needed, and zones still add up.

**Test** `a_customers_unguarded_prefix_adds_to_what_enters_at_the_guard_of_its_other_one`.

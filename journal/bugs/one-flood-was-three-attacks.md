# One flood was three attacks

**Found by** an independent tester.

**How it showed** A flood entered by one region throughout, and by another in three pulses. The report had three attacks, and missed the largest sum. `/v1/customers` counted a flood once for each region, and a customer's page showed one region's vectors and start.

**Cause** A row could have only one attack of each region, and those had to overlap each other. The list of customers did not join at all.

**Fix** A row is every attack on the victim that overlaps one of the row's in another region. Its peak is the largest sum of the parts that were on together. The table of attacks and the page's sums had also added a guard's figure to its entrances', and now take the larger. A customer's page takes its flood from the report.

**Test** `pulses_through_a_second_region_are_one_flood_whose_peak_has_only_one_of_them`, `adds_up_each_customers_attacks_and_counts_those_with_nothing_in_force`, and the page's `sums.test.js`.

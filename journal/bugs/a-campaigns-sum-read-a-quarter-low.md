# A campaign's sum read a quarter low

**Found by** an independent tester.

**How it showed** In a campaign on 2,000 hosts, `/v1/customers` gave a customer's 300 Gbit/s as 223, 11 s after its floods began. The check allows 25%, so it failed only in some runs. But every run was low: 229 Gbit/s at 12 s, 256 at 18 s, and 296 from 28 s on.

**Cause** No size is shown above its attack's recorded peak. A peak can never be taken back, so it is a lower bound until the flood has 256 samples or 20 s. That is right for one attack, and a bias in a sum of 600. Stale measurements and the budget for sizes were wrong guesses: the jump at 20 s, and a lack that shrank with the root of the samples, pointed to the bound.

**Fix** The list of customers adds up the measured sizes, before that cut.

**Still open** The page adds up the attacks' own figures, so its sums are as low as before for those 20 s.

**Test** `adds_up_each_customers_attacks_and_counts_those_with_nothing_in_force`.

# Lone vantages did not forward a carpet beside a host that they had known for under 90 s

**Found by** the project's own tests.

**How it showed** 80,000 SYNs a second on a /29 were named in none of 8 scenes behind lone vantages, and in all behind collectors.

**Cause** A sender allowed two unseen samples for each quiet area until it had learned 256. That was more than its share of the carpet.

**Fix** It allows two for each area that has had only a few samples, and adds the prior of the block. Traffic that all goes to one host leaves no such area.

**What did not work** A lower mark for the gauge of those areas named the carpet seconds sooner. But it doubled the pages that calm lone vantages send, and was taken out.

**Cost** Under 5% more pages in calm.

**Test** `nor_does_one_that_is_known_for_half_a_minute`.

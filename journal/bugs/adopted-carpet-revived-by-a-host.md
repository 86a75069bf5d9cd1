# The first samples of a flood on one host revived a carpet that had ended unheard

**Found by** the project's own tests.

**How it showed** The carpet ended while all of its collectors were down. Now and then its end was dated at their return.

**Cause** Three samples showed an adopted carpet again, and a host needs over six to stand apart from it.

**Fix** An adopted carpet is seen again only with 12 samples.

**What did not work** Nothing else was tried.

**Cost** A thin carpet is taken up a few samples later. Its attack stays open meanwhile.

**Test** `a_carpet_that_ended_unheard_is_not_revived_by_the_first_samples_of_a_flood_on_one_of_its_hosts`.

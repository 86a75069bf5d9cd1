# A sender with no list supported no clear

**Found by** CI. `seeds_are_enough_to_found_a_cluster_to_replace_a_disk_and_to_add_a_member` waited in vain for an alarm's end, every time.

**Cause.** A sender whose prefix list is older than the servers' [is stale](a-deaf-twin-hid-a-new-customers-flood.md), since it drops the samples of the addresses that it lacks. That test's vantages have no list and never fetch one. But a sender with no list drops nothing.

**Fix.** It is stale only if a prefix has limits or guards, which it would not know. The test is unchanged.

**Test:** `a_sender_with_no_list_is_stale_only_if_a_prefix_has_terms_of_its_own`.

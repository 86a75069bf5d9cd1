# Steps that 0.8.0 stored went by today's prefix list

**Found by** an independent tester, who checked the fix for customers' exact names.

**How it showed** After a handover, a host's past attack lost its effect and dropped bytes. And once a customer inside a carpet had left, the carpet's customer read both floods: 8 Gbit/s for its own 1.5.

**Cause** A profile of version 1 does not say whose its steps are. They were shown if the customer had the whole victim today.

**Fix** A host's steps are always shown. A carpet's are shown only if the saved configurations prove that the customer had all of it then. See [the decision](../whose-addresses.md).

**Test** `a_host_keeps_its_steps_of_version_1_through_a_handover_and_gains_none` and `an_earlier_releases_carpet_goes_by_the_list_of_its_time_or_shows_nothing`.

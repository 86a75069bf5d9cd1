# Removing a zone hid changes of the prefix list

- **Found by** an independent test, run by a model.
- **It showed** as `/v1/prefixes?after=N` answering that nothing had changed.
- **Cause.** A hub's `revision` is a sum over its zones. I had first dismissed this lead, thinking only of cuts.
- **Fix.** A complete answer gives the list to a caller that names a higher revision. A caller that next asks just when the sum has come back to its own still misses the change until the next.
- **Test.** The end of `a_command_goes_to_the_hub_that_reaches_every_zone`.
- **Later.** `init --update` adds a billion to the hubs' `version_base` for each zone that it removes, so the sum never falls. The zone's last version would be enough, but the folder does not know it. The test is `the_prefix_lists_revision_rises_when_a_zone_is_removed`.

# A host's flood inside a carpet was held against the carpet's limits

**Found by** an independent test of the core, run by a model.

**How it showed.** 900 kpps of UDP hit one host of a /16 under an NTP carpet. The attack's only vector stayed `ntp`, so Flowspec let the rest through.

**Cause.** Hosts are not followed inside a carpet. Their floods are sought in the carpet's samples, whose limits are up to three times a host's.

**Fix.** If one host has most of a shape's samples without the loudest routers, its share need only pass a host's limit.

**What did not work.** A host's limit for everything inside a carpet was dropped on paper: a crowd that is spread over it would add a vector, and be filtered. The first fix left out the allowance of a host that already serves, so a crowd on one added `udp`. An independent test of detection, run by a model, found that.

**Cost.** Several such hosts, none with most of the samples, must together pass the carpet's limit.

**Test.** `so_is_one_under_the_carpets_limits_unless_it_is_spread_too` and the test after it, in `lab/replay/tests/traps/carpets.rs`.

# A busy host hid a carpet on the /29 next to it

**Found by** the project's own tests.

**How it showed** 80,000 SYNs a second on a /29 were not named beside a web server in the same /28.

**Cause** A block learned where its traffic goes by sixteenths, and the narrowest carpet is half of one.

**Fix** A block has 32 areas. Every IPv4 carpet then consists of whole areas of its key.

**What did not work** - Keeping busy hosts out of their blocks would cure IPv6 too. We did not build it: a farm whose hosts all cease to count as busy at once would be a carpet with no baseline.
- With half the doubt for each of the smaller areas, senders forwarded calm blocks, and taped them in an outage. Each area keeps its two samples of doubt until the mean one has had eight.

**Cost** 320 bytes more for each class of a block, and 16 in some excerpts. State files that a build between 0.6.0 and this one wrote are not read.

**Test** `a_busy_host_hides_no_carpet_on_the_addresses_next_to_it`.

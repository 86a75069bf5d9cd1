# Maintenance lost earlier cached floods

**Found by** an independent tester.

**How it showed.** A host was flooded through three NetFlow routers, which went into maintenance 4 s after its end. The flood was in no attack, and no time was listed.

**Cause.** The tracker dropped a delivery by its router's standing at the export, whatever the dates of its flows.

**Fix.** A flow cache stays in the tracker until its watermark has passed the start of its window. Its samples from inside the window are left out meanwhile.

Listing that time as unwatched came first. That was true, but it lost the flood all the same, and the gap showed only a minute later.

**Test.** `flow_caches_count_for_the_time_before_their_maintenance_and_not_for_that_in_it`.

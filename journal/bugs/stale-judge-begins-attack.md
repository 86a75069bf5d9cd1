# A server that had missed a revision recorded what its old judges found

**Found by** an independent test of the core, run by a model.

**How it showed** A revision raised `max_liars` or revoked keys while one server was cut off. Liars raised a flood there, which was recorded when it returned.

**Cause** Only calm was held against the revision.

**Fix** A server that is behind the log proposes no verdict, and its peers ignore its floods. When it takes the revision, it drops those that began since the revision's date, in each region where that tolerates more liars or lacks a key. It keeps one whose routers that are still trusted, less the new f loudest, carry half of what confirmed it. A flood on whole links names no routers, and at first was always dropped. Now it stays if its witnesses are more than all the region's cells could have without a flood in any, counting every router whose key is gone among them. It offers the rest as usual.

**What did not work** Dropping all that it found would lose real floods to any edit of a customer's name. Counting a kept flood's routers against the new f would miss revoked keys.

**Cost** A real flood that only such a server saw is lost if it came through a collector whose key was withdrawn. Whoever holds that key can send the very same pages. One on whole links is lost if it reached few of a region's cells, since only the sum of its witnesses is kept. And if a crowd makes most links witnesses just as liars raise an alarm, that stays. A flood that the server has read back from its disk has no figures for its routers, and is lost too. No verdict is recorded while every server is over 2 s behind. A server that is restarted with the new file cannot tell under which revision it kept a flood.

**Test** `a_flood_on_whole_links_that_was_found_by_an_old_revision_counts_if_it_has_witnesses_enough_for_the_new`, `what_a_server_finds_after_a_revision_that_it_missed_counts_only_if_that_withdrew_no_trust`, and `a_flood_that_was_found_by_an_old_revision_counts_if_routers_that_are_still_trusted_show_it`.

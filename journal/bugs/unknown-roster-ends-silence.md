# A page of an unknown roster ended a silent attack

**Found by** an independent test of the core, run by a model.

**How it showed** `apply` moved a flood's silent witnesses to another cell. Before their collector had that revision, a second one followed or the servers restarted, and the region read clear.

**Cause** A judge knew only its own rosters and those of the judge that it replaced. It took a page with any other hash to speak for all of its own routers.

**Fix** Such a page counts as silence: it can begin an attack, and ends one only after ten minutes. A judge now takes the earlier rosters from the revision, and not from the senders that its predecessor had heard.

**What did not work** [The first attempt](moved-routers-end-silence.md) had no limit of ten minutes, and failed in the simulator, whose real senders never take a revision. There a restarted judge is now told the earlier rosters, as `apply` does. Listing a sender's routers on each page would need no hash, but scattered numbers do not fit.

**Cost** While a collector is two revisions from its judges, or one from a restarted judge, its attacks end up to ten minutes late.

**Test** `a_page_of_an_unknown_roster_is_as_silence_to_an_open_attack_but_can_begin_one`.

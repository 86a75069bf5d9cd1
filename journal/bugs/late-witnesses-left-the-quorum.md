# Flooded routers whose exports came in lumps left the quorum, and the region read clear

**Found by** an independent test of the core, run by a model.

**How it showed** Eight of twelve routers carried a flood on whole links. Their sFlow was then delivered every 5 s, and 41% of reads were clear.

**Cause** Between lumps they abstained as sparse. Judges do without the calm of such routers, so the other four were a quorum.

**Fix** A router whose last samples were over a limit by more than chance abstains as having no samples, which counts against the quorum. Its next calm samples end that.

**What did not work** Having the judge remember its witnesses was rejected on paper: a router that is sparse once the flood is over never votes calm, and would hold the attack. Asking whether the link was a witness left 22% clear: a lump that passes in a few milliseconds looks like one burst, and confirms nothing.
The first fix also caught routers that showed a cache in mid-flood. Cached flows never reach the link, so no calm samples came, and the region read unknown for minutes. An independent test of the fix, run by a model, found that. Such a router now leaves the quorum as any cache does.

**Cost** Such a router is shown with no samples, and not as sparse. [A harmless crowd still does that too](lumps-made-calm-unknown.md).

**Test** `a_witness_that_turns_out_to_have_a_cache_leaves_it`, `a_witness_whose_samples_are_held_up_does_not_leave_the_quorum` and `a_flood_that_comes_in_one_lump_is_suspected_until_calm_samples_follow`.

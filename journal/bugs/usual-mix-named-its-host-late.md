# A host with three quarters of most links was named up to 2.5 s late

**Found by** the project's own tests.

**How it showed.** Its flood of the usual mix first had no victim.

**Cause.** Its packets since the onset were held against a load that fades over 0.6 s, and so still had the calm in it.

**Fix.** Its rate in the window is now held against the others' rate.

**What did not work.** We [had argued](../what-links-can-tell.md) that a quicker share would name bursts. In 16 bursts and 8 onsets of a crowd it named none.

**Cost.** None known.

**Test.** `a_host_with_three_quarters_of_most_links_is_named_within_half_a_second` and the next, in `lab/rig/tests/rig/tracker/usual_mix.rs`.

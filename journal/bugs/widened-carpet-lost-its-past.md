# A carpet that widened just before its judges returned lost its past

**Found by** an independent test, run by a model. [An earlier fix](tape-took-a-live-carpet-apart.md) had caused it.

**How it showed** With all servers down, a /24 was flooded for 12 s, and widened to a /22 just before they returned. Those 12 s were in no attack.

**Cause** The judge dropped each unfinished run of a tape that lay inside a live carpet, however long before that carpet it had begun.

**Fix** It drops such a run only if the carpet began within a second after it, or earlier. The tapes date the carpet if they have it, since the live tracker has only a few merged samples of that time.

**What did not work** Nothing else was tried.

**Still open** If the narrower flood stops before the judges return, its end is dated up to 2 s late.

**Cost** None was measured.

**Test** `a_taped_carpet_is_recorded_though_it_widens_just_before_its_judges_return`.

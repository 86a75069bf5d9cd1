# A speaker with no output left kept announcing

**Found by** an independent test, run by a model.

**How it showed** After a lost folder, a blackhole stayed in the router and nothing listed it.

**Cause** The controller connected to its speaker only if an output needed it.

**Fix** It connects whenever the speaker's socket is in its folder. Routes at an ExaBGP whose address is lost stay listed, as those at a webhook do.

**What did not work** Nothing else was tried.

**Cost** One `stat` each tick while there is no speaker.

**Test** `a_speaker_with_no_output_left_is_emptied`.

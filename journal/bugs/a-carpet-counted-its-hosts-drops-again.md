# A carpet counted its host's dropped bytes again

**Found by** an independent tester.

**How it showed** A host was flooded inside a carpet of the same vector. The report gave 20.6 GB dropped, for 11.1.

**Cause** A sender added each sample to the steps of every attack around its destination.

**Fix** A sample counts in the steps and rates of only the narrowest victim that selects it. A host is named a moment after its onset, or a cache timeout after, so the search of the past takes those samples back from the carpet. Profiles still have them in both.

**Still open** Steps that 0.8.0 saved stay as they are.

**Test** `a_host_inside_a_carpet_counts_once_from_its_onset_whichever_is_named_first`.

# A stream skipped a returning zone's verdicts

- **Found by** an independent test, run by a model.
- **It showed** as a `watch` that printed only the last of four verdicts.
- **Cause.** A hub that had started in the cut gave the stream no place until the zone returned, and then the newest.
- **Fix.** The stream starts from the hub's copy, and drops what is older than the stream. With no copy, it starts from the last place that the growing copy had with no news in it. A reader that changes hubs before such a copy is whole still starts at the present.
- **Test.** `so_it_does_at_a_hub_that_has_started_in_the_cut_even_with_an_empty_disk`.

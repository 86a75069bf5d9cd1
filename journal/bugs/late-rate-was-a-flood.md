# A rate that came late made a thousandfold flood

**Found by.** The decoder's author, a model, who recorded it as a risk.

**How it showed.** A cache that gave no sign of sampling for 20 s was counted 1 in 1. When its rate came, every standing service of a hostile shape
was named.

**Cause.** The normals had been learned from the guess.

**Fix.** The first rate after a guess makes the router [partial](missing-template-read-clear.md) for a moment, so it learns anew.

**Cost.** The router is cold for 91 s. A collector that restarts between the guess and the rate does not know that it had guessed.

**Test.** `lab/replay/tests/traps/restarts.rs`: `a_rate_that_comes_late_makes_no_flood_of_a_standing_service`; `crates/flow/tests/all/missing.rs`:
`a_cache_that_seemed_unsampled_teaches_anew_from_its_first_rate`.

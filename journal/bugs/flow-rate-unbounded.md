# An absurd sampling rate was believed

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** A rate of 100 in MikroTik's byte order read as 1,677,721,600, and calm traffic as 100 Gpps.

**Cause.** The bound of 131,072 was written for sFlow alone.

**Fix.** One bound serves all formats. A record beyond it has no rate, and is no sign of an exporter that does not sample.

**Cost.** None. Swapping the bytes back would be a guess, so that router abstains.

**Test.** `crates/flow/tests/all/missing.rs`: `a_rate_beyond_belief_is_no_rate`.

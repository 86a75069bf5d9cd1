# A silence excused more packets than its backlog could hold

**Found by** an independent review of the known issues and limits, by a model.

**How it showed.** A flood of six times for 2 s raised no alarm, 1 s after a silence of 3 s.

**Cause.** The time was owed for the largest harmless crowd, also after the link had shown that there was none.

**Fix.** Half a second of keeping up shows the rate. Nothing is owed once the packets since the stall are a third above that.

**What did not work.** Scaling the owed time down by that rate gave a false alarm in 169 stalls, and missed the sampled flood.

**Cost.** A flood that ends the silence itself still only reads unknown.

**Test.** `a_link_that_has_shown_no_crowd_after_a_silence_is_owed_only_its_usual_packets` in `crates/score/tests/link.rs`.

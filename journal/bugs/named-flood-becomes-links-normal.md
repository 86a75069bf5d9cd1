# A victim's flood became the normal of links that had no baseline

**Found by** an independent test of the core, run by a model.

**How it showed.** A collector restarted without its state file, in a recorded flood of five times its links' packets. Later, six times the usual packets on whole links read clear.

**Cause.** Links were told only of attacks with no victim, and a victim's attack takes that one's place.

**Fix.** A link with no baseline counts what it carries to flooded victims, as its own sender knows them. With over a quarter of its packets, the lesson is dropped.

**What did not work.** Leaving only those packets out of the lesson was considered. Where the victim is the link's main service, the baseline would be too low and raise a false alarm. Any open attack cannot be the signal either, since a busy region always has one.

**Cost.** Such links abstain until the flood has ended, and for up to 6 s after it.

**Test.** `links_with_no_baseline_do_not_learn_a_named_victims_flood`, in `crates/collector/tests/reporting.rs`.

# Records took a rate that was given for others

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** 400 SYNs a second on an unsampled port became a flood, by another port's sampler. And a flow that was sampled on its way out took
its input port's rate.

**Cause.** Any record with no sampler, or sampler 0, took whichever rate was announced last. Only the input interface was looked up.

**Fix.** A record that names a sampler or an interface has that one's rate or none. One that cannot name any has the rate that all of them share, if
they do. The interface of an egress flow is its output.

**Cost.** A router whose records always name sampler 0, while its options name another, now abstains with `no_rate`.

**Test.** `crates/flow/tests/all/missing.rs`: `a_rate_holds_only_for_the_sampler_or_interface_that_it_was_given_for`.

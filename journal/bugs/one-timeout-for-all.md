# One domain's timeout was applied to all

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** IPv6 announced 10 s and IPv4 60 s. IPv4 records were squeezed into 10 s, and a flood read several times its size.

**Cause.** The decoder kept one timeout for the router.

**Fix.** Timeouts belong to the session, or to the template that they were given for. A delta is cut to one only if the exporter has been seen to
repeat a flow's start.

**Cost.** None.

**Test.** `crates/flow/tests/all/long_flows.rs`: `a_timeout_holds_only_for_the_domain_that_announced_it`.

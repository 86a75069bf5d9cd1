# Two processes on one address shared their templates and rates

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** Two exporters with domain 0, one sampled and one not, made 400 SYNs a second a flood.

**Cause.** A process was known by its format and domain, and not by its source port.

**Fix.** `sessions.rs` keeps templates, rates, numbers and clocks for each domain and port. A datagram from a new port goes on with an old session if
its number does, or if it holds only records that an idle session can read. A copy that comes by a second way joins the two.

**What did not work.** The port alone would break NAT, replicators, and collectors that forward to each other. Numbers alone join two processes that
start together, so a process's first templates never join anything. The first version took two processes' identical templates for copies and merged
them, which lost one altogether. It also took an uptime that went back by 3 s for a restart, and so dropped the rates in a real router's capture,
where a datagram had only been overtaken.

**Cost.** The stored templates have a second layout; the first is migrated. A replicator that sends two such processes from one port still mixes them,
and so does `--forward`.

**Test.** `crates/flow/tests/all/sessions.rs`, and `templates_and_rates_of_every_released_layout_are_restored`.

# A router with one template missing read clear

**Found by.** An independent test of clients and connectors, run by a model.

**How it showed.** A router's IPv6 template had come, and its IPv4 template had not. With 80% of its records unread it supported clear through 3
Gbit/s. When the template came, calm traffic raised an attack on whole links.

**Cause.** A set with no template never reached the count of unusable samples. And the link learned its baseline from the fifth that could be read.

**Fix.** Unread sets count as records with no rate, so the router abstains. While that lasts the router is *partial*: its link and its destinations
start learning afresh. One that has been whole before has up to 30 s of credit, so that a restarting exporter keeps its normals.

**What did not work.** Delivering a partial router's samples as cached flows would have kept them from the link with no new signal. But a cache's
first lump is played over a minute, which [can repeat a flood](first-records-replayed-a-flood.md).

**Cost.** A partial router is no witness on whole links, and is cold for victims.

**Test.** `crates/flow/tests/all/missing.rs`: `a_router_whose_records_are_partly_unread_supports_no_clear_and_teaches_no_normal`.

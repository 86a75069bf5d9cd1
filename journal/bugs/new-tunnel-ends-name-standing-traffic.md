# New tunnel ends make an attack of what the tunnels always held

**Found by** an independent test of the core, run by a model.

**How it showed.** A VPN of 20,000 packets a second had always come through an IP-in-IP tunnel. Its ends were added to `tunnel_ends`, and the inner host got an attack that never ended.

**Cause.** The decoder begins to count the tunnel's packets under their inner destination. The tracker is not told, and takes that host for one that was quiet.

**Fix.** None stands.

**What did not work.** Making each router cold when its ends change was written, and taken out before it was run. The ends that a collector is given include every router's address. So each router that joins or leaves any roster would make every collector cold for 16 s, and a small flood in that time would be learned.
A fix must tell the configured ends from the roster's in the collector's file, or remember which tunnels each router has carried. Neither was built.

**Cost.** None.

**Test.** `known_bug_new_tunnel_ends_make_no_flood_of_what_the_tunnels_always_held` in `crates/collector/tests/reporting.rs`, which is expected to fail.

# IPv6 packets to a mapped address named an IPv4 host

**Found by.** An independent test, run by a model.

**How it showed.** SYNs to `::ffff:10.7.1.9` were an attack on 10.7.1.9.

**Cause.** Samples hold IPv4 addresses in that form.

**Fix.** A sampled IPv6 packet to that range has no destination. Flow records are left alone: an exporter with one template for both families may tell of IPv4 in that way, and dropping those would hide floods.

**Cost.** None.

**Test.** `crates/flow/src/headers/ip.rs`: `an_ipv6_packet_to_a_mapped_address_is_for_no_ipv4_host`.

# UDP between ports 0 read clear

**Found by.** An independent test, run by a model.

**How it showed.** 2.4 Gbit/s from port 0 to port 0, as in a public capture, was never named.

**Cause.** UDP between equal ports is a service, and zero also stands for a port that is not known.

**Fix.** A sample says whether its UDP header was read with both ports zero. Such a packet is plain UDP. Flow records with no ports already count as later fragments.

**What failed.** Merely excepting port 0 would have made all UDP of an exporter without ports look like a flood from one port.

**Cost.** None.

**Test.** `crates/flow/tests/all/headers.rs`: `udp_between_ports_zero_is_no_service_unless_its_ports_were_only_cut_off`.

# Rules that cannot work cost every route

**Found by** an independent test, run by a model.

**How it showed** A mistyped `md5_password_file` closed the session at a reload. A next hop of 0.0.0.0 made FRR end it at the first blackhole.

**Cause** Only a starting speaker read the file, and nothing checked next hops.

**Fix** The controller reads the file whenever it loads its rules. It refuses next hops that are zero, multicast, broadcast, IPv6 link-local or the router's own.

**What did not work** Nothing else was tried.

**Cost** The controller must be able to read the password.

**Test** `rules_whose_password_file_is_missing_are_refused`, `a_next_hop_that_no_router_takes_is_refused`.

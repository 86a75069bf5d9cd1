# A trial never took hundreds of routers that export seldom

**Found by** an independent test, run by a model.

**How it showed** Of 800 routers with a datagram every 3 s, hardly any joined.

**Cause** A router needs two exports, and in a crowd a stranger was forgotten after 1 s.

**Fix** A stranger that loses its place leaves its address behind for five minutes.

**What did not work** Nothing else was tried.

**Cost** At most 77,000 addresses under a flood of forged ones.

**Test** `a_crowd_of_routers_that_export_seldom_is_taken`.

# A service that failed over to another sender's routers was an endless attack

**Found by** an independent test, run by a model.

**How it showed** Behind eight lone vantages, a game server's 655,000 packets a second moved from four routers to the other four. It was named within 5 s, for good.

**Cause** A judge knew only the baselines that came with excerpts, and only a sender at which a key has risen sends one.

**Fix** Senders [tell the judges of their services](../services-of-silent-routers.md) in the calm.

**What did not work** A judge that starts just after the failover names it before it has been told. It ends that attack once it has, which took 7 s in the rig.

**Cost** Up to about 500 bytes a second for each router, and 262,144 baselines in a judge for each split cell. A flood through other routers than its victim's service must now be twice that service, as at one collector. CPU was not measured.

**Test** `lab/rig/tests/rig/tracker/failovers.rs`.

**Afterwards** An independent test, run by a model, found a later flood on such a service dated 5 to 9 s early. The search for its onset counted the service as flood. A judge now seeks a flood's edges at no less than twice the paused baseline.

# Routes read announced while ExaBGP or its session was down

**Found by** an independent test of the controller, run by a model, and a trial of the manual, run by a model.

**How it showed** Half of 100 routes still read `announced` 5 s after ExaBGP was killed. With the session down, or without the family, all did for good.

**Cause** A route changed state only when its own delivery failed. And ExaBGP says `done` once it has queued a route.

**Fix** When the relay hangs up, every route reads `sending` at once. The relay reads which sessions are up and their families, hangs up when one ends, and answers `down` for a route that none carries.

**What did not work** The relay can hang up right after an answer, and the controller could take in the two the other way round. The route then counted as told until its next reminder. Two tests with a real ExaBGP failed by chance on that. An acknowledgement from before a reset now counts for nothing.

**Cost** The first route after a quiet time waits for ExaBGP's answer about its sessions before it is acknowledged, which holds up the second. ExaBGP's answer does not say which neighbors list the relay, so with no `neighbor` any session counts. Tried with ExaBGP 4.2 only.

**Test** `no_route_reads_announced_at_an_output_that_has_lost_them`, `a_route_reads_announced_only_while_a_session_carries_its_family`.

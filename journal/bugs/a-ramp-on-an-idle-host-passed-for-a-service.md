# A ramp on an idle host passed for a service

**Found by** an independent tester, before the release.

**How it showed.** An NTP reflection ran under the floor for 25 s on a host with no other sampled traffic, and then grew. Under a plain Flowspec policy its fixed rule was withheld, and `otherwise = "blackhole"` blackholed the host. 0.8.0 filtered it, since it tried only adaptive policies' rules.

**Cause.** Packets that appear only in the later half of the calm count as the flood's beginning. The calm was halved by the host's other packets, and with none, every packet was early. Nothing told the controller how far back a calm reached.

**Fix.** A collector says where the calm's later half begins, in the period that each piece of its answer already had. The API gives that by router, as `calm_middles_ms`, and the miner uses it for a router that has no other packet. A liar moves only its own middle.

Two simpler middles were rejected, since each could drop a host's only service:

| Middle | Fault |
|---|---|
| Five minutes before the attack | After a collector's restart, or a long earlier attack, all of a steady service is later than that |
| Half of the time that the collector remembers | Old seconds keep fewer samples, so a thin service may have none in the first half |

So each second counts by the share of its samples that is kept. Earlier attacks do not count, nor does the time before one of the host's entrances was heard.

**Cost.** A host's only service is now taken for the flood's beginning if it began in the later half, as any other host's is. For each victim that has calm samples, a collector makes one pass over the 660 seconds that it remembers, and over its routers.

**Still open.** A ramp that fills over half of the calm withholds its rule. At a busy collector, whose old seconds are thinned most, that half can be under a minute.

**Tests.** `a_trickle_on_an_idle_host_withholds_no_fixed_rule_as_its_only_service_does` and `the_calms_middle_halves_a_steady_services_headers_despite_thinning_and_an_earlier_attack`.

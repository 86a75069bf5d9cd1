# A very busy resolver ended a DNS flood

**Found by** an independent test, run by a model.

**How it showed** 12,000 large answers a second went on until 70 s. Short ones joined at 45 s, and the attack ended a second later in each layout. The other way round, a crowd whose SYNs replaced a flood's held its attack open.

**Cause** Counts cannot tell a flood that other traffic has joined from a service that has taken its place at the same rate. So [the last fix](crowd-holds-an-ended-flood.md) had guessed: a service for DNS, and a flood for the rest.

**Fix** A flood notes its commonest destination port and length while nothing explains it (`flood/likeness.rs`). Other traffic excuses it in full once one of those is gone, by 16 nats. For other floods than DNS that counts only within 9.6 s of the other traffic's start, so a flood that hops ports beside a crowd goes on.

**What did not work** A service with the flood's own port and length still holds it. The old guess stays for a DNS flood to scattered ports with under 8 samples a second, since that shows neither a fall nor a port.

**Cost** Floods of handshakes and ICMP now keep up to 128 samples, or 3 KB. The time for that was not measured. A flood that changes its port or length just as explaining traffic comes is ended.

**Test** `short_answers_end_no_dns_flood_however_many_and_early_they_are`, `a_small_dns_flood_lasts_just_as_long_beside_a_resolver_that_gets_very_busy` and `a_crowd_whose_syns_replace_a_floods_does_not_hold_it`, in the rig.

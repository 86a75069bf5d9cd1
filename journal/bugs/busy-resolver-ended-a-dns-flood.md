# A very busy resolver ended a DNS flood

**Found by** an independent test, run by a model.

**How it showed** 12,000 large answers a second went on until 70 s. Short ones joined at 45 s, and the attack ended a second later in each layout. The other way round, a crowd whose SYNs replaced a flood's held its attack open.

**Cause** Counts cannot tell a flood that other traffic has joined from a service that has taken its place at the same rate. So [the last fix](crowd-holds-an-ended-flood.md) had guessed: a service for DNS, and a flood for the rest.

**Fix** A flood notes its commonest destination port and length while nothing explains it (`flood/likeness.rs`). A resolver excuses it only once one of those is gone, by 16 nats, and no other value has taken its place.

**What did not work** The first fix gave any flood the full excuse when a value was gone. That also freed the crowd of SYNs. But an independent test, run by a model, moved a flood to another port or length beside a crowd, and it read clear. A crowd's SYNs have one port and length themselves, so that part was undone.

The old guess stays for a DNS flood to scattered ports with under 8 samples a second, since that shows neither a fall nor a port.

**Cost** A resolver that replaces a flood with random ports and its own lengths, at the same rate and moment, holds the attack open.

**Test** `short_answers_end_no_dns_flood_however_many_and_early_they_are` and the two after it, in the rig.

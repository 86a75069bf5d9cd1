# What a stream costs

## The problem

[On the carrier](where-the-time-goes.md), the slowest reader had a large flood 1.6 to 2.5 s after the hubs did, when a campaign began. The hubs' hosts had no idle core then, and the kernel took as much of them as all computing.

## Method

`lab/blackbox/fanout.py` has the carrier's nine servers, two hubs and forty readers in network namespaces, with an MTU of 1,500 and the same round trips. A campaign on 10,000 victims begins, then 2% of all packets are lost, and then a zone is cut off for 12 s. Each hub shares one core with two readers and with the process that carries its packets. A verdict's delay counts from its first reader, so the limit for every reader is 160 ms. The machine was busy with builds.

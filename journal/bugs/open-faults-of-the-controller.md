# Open faults of the controller

**Found by** an independent test of the controller's fixes, run by a model. Its four faults of the controller are fixed: [a lost verdict](lost-verdict-stopped-readers.md), [a stall](stall-lifted-a-blackhole.md),
[a damaged state](spared-routes-were-not-sent.md) and [a missed diversion](second-diversion-unseen.md).

The same test saw two floods 7 s apart joined in an outage, once. Another saw an end on whole links dated 8.5 s late as collectors lost their state. That one repeats with its seed. Neither was traced.
A last check of clients' records saw a carpet gain `ntp` from a host's flood that began 1.7 s after it stopped.
A split cell whose collectors start cold in a carpet named a standing service inside it in half of the runs, once the carpet ended.

# A fixed rate against acknowledgements

**Problem.** Every link page goes 40 times a second, so that a clear survives 95% loss. In calm, with nothing lost, seven in eight of those are wasted.
[We had argued](collectors.md#the-budget) that acknowledgements would save only bytes. That was wrong: they save datagrams too.

**The rival** is `experiments/reporting/losers/acknowledgements.patch`, against 81fc1c2. Every snapshot asks for a note. A page that any judge has answered rests
for 200 ms, and one that none has goes on at 40 a second. So it stays within the same budget. Claims and news are unchanged: they already stop when a note says that the attack is recorded.

One run each unless two are given, on a VM of 4 cores. The flooded link is [that of the page sizes](page-sizes.md).

| | fixed rate | acknowledged |
|---|---|---|
| 10,000 calm routers: pages and notes a second | 11,500 and 96 | 1,900 and 940 |
| the servers' cores for that | 0.29, 0.28 | 0.24, 0.24 |
| 95% of pages lost (`speed/lossy.toml`): availability | 99.99% | 99.99% |
| a free link, with floods and liars: datagrams a second, and the slowest alarm | 7,700; 87 ms | 6,100; 88 ms |
| junk of 1,400 bytes at 8 times the link | 99.99%, 116 ms | 99.99%, 117 ms |
| junk of 400 bytes at 3 times | 96.3%, 158 ms | 95.8%, 143 ms |
| junk of 200 bytes at twice | 93.4%, 214 ms | 99.6%, 208 ms |
| a queue of packets, at 15 times | 99.0%, 242 ms | 99.6%, 283 ms |

Under loss the two are the same sender, and the differences are within what repeats of one build show (92 to 98% in the row of 200 bytes).
In calm, acknowledgements save three datagrams in four, and a sixth of the servers' CPU: 0.015 of a core each.

**The fixed rate stays.** Servers and links must be sized for a flood, and there the rival saves a fifth or less. For its saving in calm it would bring back what broke 0.3.0:

- **Loss raises the load,** sixfold from calm. It is bounded, but a server or link that copes in calm could fail in its first flood, and then be kept full. At a fixed rate, calm is the load test.
- A note does not say which judge sent it. So one judge's answer thins the pages to the other two, whose reports are then up to 200 ms older, or stale if their paths lose many. Curing that needs state for each judge. (Argued.)

It would be the better choice where links are paid for by volume, and the servers have room to spare.

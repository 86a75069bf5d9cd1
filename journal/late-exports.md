# Late exports are no flood

**The problem.** On a busy machine, an independent generator's crowd that doubled a cell raised an attack with no victim. Its routers had run up to 224 ms late.
The limit is three times normal. We stopped that generator's process for 50 to 200 ms every second or two, and then let it run about a third of the time: 2 of 10 crowds
alarmed. `evaluate stalls` now plays the same in virtual time, as real sFlow through the decoder, the scorer and a judge.

## Four causes

| cause | fix |
|---|---|
| A proven uptime was dropped after 250 ms in which the backlog did not shrink, and whenever a stall fell between two datagrams of one millisecond. The catching up was then placed as it arrived | It is believed up to 3 s late, and until the backlog has stood for 10 s. It takes two pauses on one uptime to call a clock coarse |
| With no such clock, the decoder spreads only a lump that comes at three times the usual speed or more. A doubled cell that catches up at twice the speed reads as 4x | The link is owed the time in which it fell short, and what comes too fast is spread over that too |
| A witness scored 15, and stayed one down to 2.55 times. So chance, or one stall, latched the sampled links of a crowd one by one | On all packets only a surge scores 15. It has no hold, and a margin for sampling noise |
| A crowd lifts every class, and the median's length added those up | A class scores what it has beyond the growth of the packets in no class |

False alarms in 169 runs, before and after. The cell has 12 routers of 100 to 1,600 samples a second, and in half of the runs a quarter claim a flood.

| trouble | the uptime says | no crowd | 2x | 2.5x | 2.7x |
|---|---|---|---|---|---|
| none | | 0, 0 | 0, 0 | 40, 0 | 147, 76 |
| one stall of 50 ms to 2 s | when it sampled | 0, 0 | 0, 0 | 53, 0 | 149, 88 |
| | when it sent | 1, 0 | 71, 0 | 115, 2 | 161, 61 |
| stall after stall | when it sampled | 5, 0 | 60, 0 | 95, 0 | 162, 73 |
| | when it sent | 8, 0 | 80, 0 | 94, 1 | 124, 10 |
| falling behind slowly | when it sampled | 33, 0 | 77, 0 | 116, 1 | 160, 94 |
| | when it sent | 33, 0 | 78, **39** | 120, 68 | 161, 120 |
| a stall, and then only keeping up | when it sampled | 13, 0 | 61, 0 | 110, 1 | 160, 102 |
| | when it sent | 21, **2** | 81, **10** | 135, 32 | 163, 94 |

In a first sweep of four runs each, the scorer's three changes alone cured single and repeated stalls, and the change to the uptime cured the slow ones that have a clock. The three were not
switched off one by one. On real processes the stopped generator then raised 0 alarms for 10 crowds.

The bold figures stay. A router that falls behind just as its traffic doubles sends the same datagrams as one that is calm and then flooded. Remembering a debt for longer [later cured](bugs/backlog-that-stood.md)
the first figure of the last row.

**The price.** A delivery costs about 12 ns more, of 68, and a link 1,024 bytes for 768. A sampled flood with the normal mix that reaches only three quarters of a cell meets the deadline from +2,000%, not +700%.
In cells of 12, three sampled ramps to exactly 3x were missed, where two had been late.

## Why a crowd of 2.9 times still alarms

We wanted none up to 2.9. But a flood of exactly 3 times must be flagged in 2 s with a quarter hiding it, and liars move the median either way. On small cells (`--quick stalls targets`):

| threshold | crowds of 2.8x and 2.9x that alarm with no stall, of 4 | 3x, exact counts | 3x at 1 in 1,000: missed outright, of 18 |
|---|---|---|---|
| 2.73 (kept) | 4, 4 | 1.2 s | 3 |
| 2.8 | 1, 4 | 1.4 s | 4 |
| 2.88 | 0, 3 | 1.7 s | 10 |
| 2.95 | 0, 1 | 1.8 to 2.3 s | 12 |

No threshold gives both. One that rises to 2.85 as the samples get denser lost no flood, and cut the alarms at 2.7x from 76 to 28. But it left 152 of 169 at 2.8x and cost floods of 3x another 0.3 s, so it went.

## Options

| option | why not |
|---|---|
| Make every flood with the normal mix last 2 s | It gives up the deadline for all of them, to excuse a few |
| Credit all time under the limit, as a policer does | Calm would save up seconds of credit, with the same result |
| Give the witness the owed time too | A real flood just after a stall would read clear. Now it reads unknown until the debt is used up |
| Settle the debt with each delivery alone | Built. Sampling makes a slow catching up uneven, and each delivery paid for its own noise: 10 false alarms at 2.5x, against 2 when each block settles the net |

## A wrong kind

Amplification was sometimes called `volume` in cells of 12. Such a flood triples all packets too. As it came or went, liars lent that axis the witnesses that its own class lacked.
`volume` now needs witnesses that see no class, and a median that is nine tenths on all packets. In virtual time 6 wrong kinds of 87 became none, and no look-alike lost its kind.

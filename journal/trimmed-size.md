# A size that liars cannot raise

A blackhole drops everything, so its threshold must be passed by the truth. The sure size [could be raised by a third](bugs/liar-lifted-a-flood-to-a-blackhole.md). The sum without each group's f loudest routers cannot be raised at all. The question was where to work it out. The first three options were rejected by argument, and not built.

| option | why not |
|---|---|
| The server trims an attack's `entrance_rates`. | Those are the plain sum now, shared out by packets as the run last told them. A liar that jumps from nothing to 8 Gbit/s lifts every honest router's figure until the run is told again. One that claims long packets has its bits credited to the others. |
| The controller takes (n - f) / n of the sure size. | It needs the number of routers in that very measurement. Figures of 95, 2.5, 2.5 and a liar's 95 have four routers and a sure size of up to 195, of which three quarters are 146. Half is not safe either: a guard's figures of x, 0 and a lie read 3x. |
| A third figure in `Size`. | It would be in every run and verdict, and so in the ledger, for a number that only decides one moment. |
| **The tracker trims the figures that it has just measured,** and the result travels with the size now. | Chosen. |

It travels as two bytes, the shares of the sure packets and bits, rounded down. It is the measurement's lower bound, since `/v1/growth` keeps its peak. A run whose size has not come counts as zero.

**A wrong guess.** Since nothing records the figure, a route in force is its only proof, and the first version asked for a grant. The model of the plan then failed on 2 of 2,000 seeds: an attack that came and went while the controller was down no longer shared in its neighbour's blackhole. An attack that has ended announces nothing new, so it goes by the sure size.

**Cost.**

- An even flood through n routers must reach n / (n - f) times the threshold. Below that the route is proposed.
- A blackhole with a threshold never comes with the first verdict, but a second or two later. One with no threshold is as quick as before.
- A measurement makes four more passes over its entrances. Nothing is added for a sample.
- A page of sizes holds about a tenth fewer.

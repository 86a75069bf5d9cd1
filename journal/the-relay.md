# The relay

A sender relays its samples, and decides nothing. [The switch](the-switch-to-the-relay.md) says how the servers came to run it, and where forwarding ended.

## The problem

A forwarding sender thins a block's samples before any judge knows that it needs them, and a judge's tracker runs in a second mode. Of 96 short carpets, twin collectors name all, split cells 19, and lone vantages 6.

## Both paths on the same traffic

`cargo run --release -p floodwatch-rig --example relay` prints these, and at `2b6370da` the rows of forwarding too. Forwarding can only be given the rig's own budget, that of a small fleet. The other rows give each router the budget that it would have in a fleet of that size.

| of 96 carpets of 1 s | forwarded | relayed, at any of these budgets |
|---|---|---|
| twins | 96 | |
| split | 19 | 96 |
| lone | 6 | 96 |

SYN floods through 16 routers with f = 1, after 30 s of learning. Each cell has the share of 96 that were named within 10 s, and the median delay. A calm router has 100 samples a second before the intake, and a busy one 400. Loss is in both directions, at each of three servers.

| samples a second | 3 | 10 | 100 |
|---|---|---|---|
| **No loss** | | | |
| twins | 18%, 5.4 s | 100%, 1.60 s | 100%, 0.20 s |
| split, forwarded | 15%, 6.8 s | 100%, 2.24 s | 100%, 0.30 s |
| lone, forwarded | 0% | 51%, 7.6 s | 100%, 0.59 s |
| either, relayed, any budget | 18%, 5.4 s | 100%, 1.60 to 1.64 s | 100%, 0.20 s |
| **95% lost, calm routers** | | | |
| twins | 18%, 5.8 s | 100%, 2.60 s | 100%, 0.75 s |
| split, forwarded | 15%, 6.8 s | 100%, 2.40 s | 100%, 0.34 s |
| split, relayed | 18%, 5.5 s | 100%, 1.70 s | 100%, 0.25 s |
| split, relayed, 10,000 routers | 0% | **14%**, 7.9 s | 100%, 1.50 s |
| lone, forwarded | 0% | 46%, 7.5 s | 100%, 0.64 s |
| lone, relayed | 18%, 5.5 s | 100%, 1.64 s | 100%, 0.20 s |
| lone, relayed, 1,000 | 19%, 5.6 s | 100%, 1.89 s | 100%, 0.32 s |
| lone, relayed, 10,000 | 2%, 9.8 s | **19%**, 4.1 s | 100%, 0.75 s |
| **95% lost, busy routers** | | | |
| twins | 18%, 4.6 s | 100%, 3.24 s | 100%, 0.90 s |
| split, forwarded | 18%, 5.8 s | 100%, 2.30 s | 100%, 0.34 s |
| split, relayed | 18%, 5.5 s | 100%, 2.45 s | 100%, 0.40 s |
| split, relayed, 10,000 routers | 0% | **0%** | **84%, 4.9 s** |
| lone, forwarded | 0% | 34%, 7.4 s | 100%, 0.68 s |
| lone, relayed | 18%, 4.4 s | 100%, 1.65 s | 100%, 0.25 s |
| lone, relayed, 1,000 | 18%, 5.7 s | 98%, 3.06 s | 100%, 0.34 s |
| lone, relayed, 10,000 | 0% | **8%**, 8.8 s | 100%, 1.61 s |

**The known cost is worse than the model said.** It gave busy split collectors 20% at 10 samples a second, and calm ones and lone vantages 100%. Its rule named every flood of 3 samples a second, where the real tracker names 18% after 30 s of learning. With a large fleet's budget a record is sent only a few times, so at 95% loss a flood of 10 arrives as one of 3 or fewer. Forwarding was not measured at those budgets. [Repeating more of the samples whose destination recurs](repeats-under-heavy-loss.md) was built later.

## What a sample costs

`cargo run --release -p floodwatch-relay --example relay_cost`, once, on a machine at a load of 100. Bytes are of whole datagrams, with marks. Times include the authentication, and leave out the intake and the sockets.

| traffic | bytes | ns to send | to spool | to receive |
|---|---|---|---|---|
| 625 calm routers, 2 samples kept of each datagram, a fifth IPv6 | 24.3 | 144 | 9 | 108 |
| 1 kept of each | 31.3 | 171 | 12 | 151 |
| 7 kept of each, IPv4 | 16.7 | 63 | 6 | 42 |
| A flood of seven times the budget. Sending is for each sample offered | 23.8 | 71 | 11 | 89 |
| A calm lone vantage | 36.1 | 387 | 9 | 232 |

An IPv4 sample takes 14 bytes, and the head of its delivery about 12. So the spike's 23 bytes hold at two samples in a datagram. These figures are from before a page gave 20 more bytes to the head of a recall.

## The test of equal records

This was its first form. [It has since been made exact](the-test-of-equal-records.md).

`rig gate relay` plays one scene to twins, and to split, scattered or lone senders that relay. Scenes have pulses, ramps, campaigns and carpets with hosts in them, half have liars, half a guard, and a quarter two cells. Victims, vectors and the number of entrances must be equal, dates within 0.25 s, and peaks within 15%.

**Exact equality was the first plan, and is not possible.** It needs the same dice in every sender, and an owner that waits for the slowest sender so that its turns hold the same samples. That wait would add to every alarm, and a liar could stretch it. Instead, a property test shows that a clean path changes no sample, and the rig compares records within chance.

The tracker is less repeatable than was assumed. Among twins, a carpet's peak beside liars ranged from 1.2 to 1.4 million packets a second with other dice, and from 1.05 behind one collector. Exports that were 20 ms later moved a ramp's onset by 1.7 s. So a scene that differs is played again in both layouts, up to eight times, with other dice, starts and delays. A missed flood, a false attack or a false clear counts in the first play.

| seeds | scenes | played again | lasting differences | missed, false or clear |
|---|---|---|---|---|
| Relayed, from 1001, before later plays had delays | 1,000 | 85 | 5 scenes. Two went with the delays | 0 of 5,092 floods |
| Relayed, from 500001, with the test as it is | 1,000 | 79 | **3 scenes** | 0 of 4,996 |
| Twins against twins, from 1001 | 300 | 19 | 0 | 0 of 1,593 |

**So the test does not quite pass.** The six scenes that stay (1047, 1050, 1433, 500084, 500141 and 500516) differ only in the number of entrances, and the twins always list more. In 1047, 1050, 500084 and 500516 those are wrong ones: a carpet takes on the routers of a flood on one of its hosts, or a host those of the carpet around it. In 1433 and 500141, both with liars, the relayed record lacks one that the twins list. The cause is not traced. It outlasts other dice and starts, and in five of the six a single collector sides with the twins. The first thing to try is marks that are not rounded, since a run's witnesses are listed for stretches that end at its watermarks.

## Choices

| question | chosen | the other way |
|---|---|---|
| What is numbered | Records, so that any run of them makes a page. A lone vantage's every page then holds its last second. | With numbered pages, a repeat of a page with three samples takes a whole token. |
| When to repeat | Holes that an ack shows. Everything unacknowledged only once a record is 700 ms overdue. | Always using the spare budget makes a clean fleet send its whole budget. Any hole as the sign of loss does the same at 0.1%. |
| For whom | One series of pages for all owners, sealed once. | A dead owner makes its senders use their spare budget towards it for as long as it is dead. No back-off was built: at 95% loss, a lone vantage of 10,000 gets an ack only every 40 s. |
| Order | Samples pass at once, and only marks wait for holes. | In order, 95% loss would delay every alarm by 3 s. |
| What a hole means | Its time is unheard for all of that sender's routers, shifted by each one's lag. Rates stay within 5% at 60 to 97% loss. | Counters for each router are exact, but level routers could not share a mark. |
| Watermarks | Rounded down to 100 ms, and reaching 12 s back. Routers with equal stretches share a record: 1,000 level ones take under 400 bytes a second. | One for each router and tick is 300 bytes a second each. Ends are shown up to 0.2 s later than behind twins. |
| A prefix's own limits | They travel with the samples whose weight they change. | If the owner looked them up, an edit would make downloads weigh up to 16 times too much until both ends had it. |
| Counts for thinning | A majority vote in each of 128 slots, for each router. It never counts a key too high. | In a count-min sketch, a spray raises every counter, and thins the thin flood. Counts shared among routers let a liar thin the honest samples of a victim. |
| Twins | One is read, and the other's last 3.5 s are kept. A sample waited 175 ms at most for the change. | Letting the first to deliver win each slot of time needs no buffer. But it favours the twin whose dice kept more, so it inflates rates. |
| Which holes are replayed | All. Those of f routers or fewer wait for one turn a minute, and hold up no live run. | Replaying only what more than f routers had missed was built first. It lost a flood through one live and one paused vantage. |
| Whom a replay waits for | The senders that are heard, for 2 s beyond the time that they have answered for. | Waiting for a dead one outlasted the hold on live runs, and recorded ten floods in two parts each. |

The pure tests are in `crates/relay/tests`. The decoder's fuzz test passed 100,000 series of mutated pages. It is not guided by coverage.

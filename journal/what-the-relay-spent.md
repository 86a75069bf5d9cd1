# What the relay spent, and what its replays got wrong

[On an idle machine](the-relay-on-an-idle-machine.md), `wan` needed more than 8 cores, and `growth` failed on 32. All figures here are single runs on a shared machine at a load of 70 to 150, which lost up to a fifth of its time to its host. Counts of datagrams hold anywhere. Times do not.

## Datagrams

The guess was three owners where two would do. Counting the datagrams on loopback by kind showed something else: most relayed bytes were repeats, on a network that lost nothing.

| cause | cure |
|---|---|
| A record with no ack after 700 ms counted as lost. So overload tripled the traffic, and kept itself going | While acks come, a record is overdue only by the newest that they know of |
| Each ack, 25 ms apart, had all its holes filled again | A hole is filled once in a round trip: again only if an ack knows of a record that left after the repeat |
| One owner that was away for a second made its senders spend their whole budget for 3 s, and fill each page to the others too. The liars of `wan` pass over one judge each second, so they did so for good | While another owner keeps up, a pause of up to 2 s is waited out |
| A host that recurs hurried each page to 4 ms, for as long as it was flooded or busy | Only the first 0.5 s of a recurrence hurries, by host and class |
| A lone vantage sent 40 link pages a second beside 50 relayed ones | The link page rides on the relayed one, while an owner acks those |

| `wan`, datagrams a second to the servers | before, in its warm-up on 8 cores | after, in its floods on 14 |
|---|---|---|
| Lone vantages' relayed pages | 154,000, of 895 bytes | 68,000, of 150 |
| Their link pages | 118,000 | 52,000, of which the liars make up 20,000 |
| All | 298,000 | 140,000 |

The cures were not counted apart. Half of `growth`, overloaded on 12 cores, went from 236,000 relayed pages a second to 149,000, where about 50,000 would do. The rest were put down to a generator that was over a lease late, so that no page was acknowledged. It now drops such pages, which has not been measured.

| not chosen | why |
|---|---|
| No blind repeats at all while another owner keeps up | Built first. An owner that lost 80% of its pages then held ends back by seconds. So one whose acks show several holes gets them after 700 ms, as before |
| Fewer link pages while acks show a clean path | By calculation, 38% of the reports would be stale a second into 95% loss, and not 13%. Overload would also raise the rate |
| Gathering samples for 50 ms | A third fewer datagrams, for 15 ms more on each flood that is thin at every router |
| Two owners | It would save a third of the owners' work. But five members can spare two servers, which could then be both owners. Not built |

## The owners

Half of the weighers' time went to the liars' forged flood. It was searched on the host for up to 30 ms at a time, and again on each of three blocks, which can only find that host. A key that f routers or fewer fill now stops once each of them is known to be flooded, and a block of one host is not searched. Weighing went from 17% of the machine to 10%, and the weighers from 5.1 cores to 4.0.

A shortened `wan` then held on 12 cores, with about 10 in use. **On 8 it still failed:** four regions of five became clear, where none had, and the largest stayed late. It has not been played on an idle machine. Neither has `growth`. While cold, its owners spend 40% on risen /16s. The split forms of `starved` and `drowning` did not end their warm-up on 12 cores, of which they got 6. On 14, at a load of 75, both were played to their end and failed: 30% and 46% available, with no wrong verdict. `split-drowning` named its four timed floods within 83 ms, but recorded one attack late and ended one late. That is not traced, and neither was played before these changes.

An idle server's weighers each woke 100 times a second, even with no owner, and now sleep. Three idle servers of the test build took 0.2 cores, half of it in the node's thread and the API. That was left alone.

## Replays

Split cells on real processes, with kills of all servers. One server has four cells.

| | time replayed | a replay took | of which it weighed | turns spent waiting for pages |
|---|---|---|---|---|
| 3 cores | 26 to 69 s | 0.2 to 1.5 s | 0.05 to 0.3 s | about 60% |
| 2 cores, beside 10 busy loops | 29 s; 69 s | 2.4 to 3.0 s; 10 to 13 s | 0.5 s; 2 to 3 s | hardly any |

So the guess that three owners wait for one sender's budget holds only where replays are quick. A starved server is short of CPU: its cells take turns on one thread. And the time to replay grows, because an owner's saved mark passes a gap only 5 to 10 s after its replay. Servers that die sooner than that replay from their first outage again. Neither was changed.

The wrong answers had a cause of their own. In the starved run, 12 of 19 were floods through two cells that had one cell's size. The first replay to finish began and ended the attack, and a verdict never changes. A region's replays are now given out together, within the 10 s that live runs wait. In the rig, such a flood had 94,000 of its 200,000 packets a second, and now has both cells' routers. Cells with different judges are not covered.

The 6 s that were once lost, when all vantages crashed in an outage, did not come back in 18 such scenes of the rig, or in 2 real runs with 8 crashes of all collectors amid 11 of all servers.

## Lone vantages catch as much as whole cells

The seed that gave 95.7% against 98.3% gives the same in virtual time. The difference is one flood of 80, with 4 samples a second and a weight of 2.6%, which the whole cell named after 8 of its 10 s. For the other floods, lone vantages were later by a median of 0 ms and a mean of 13. Of 120 floods that thin, whole cells named 57 and lone vantages 58. Only 34 were named by both, so the dice decide.

## A crowd reads unknown

Harmless traffic left split cells 98.6% available. Every unknown second was in a crowd on one /24, which doubled a cell's packets or added a fifth or a half. The relay has no part in it. In virtual time a whole cell's tracker takes over a core too, so a real owner falls behind unless it has that core.

While the crowd grows, its /24, /20 and /16 are close to a name, and each has all four windows weighed about 20 times a second. That takes 50 to 90 ms, and a key rests for 25 ms at most.

| tried | result |
|---|---|
| Count the samples that a stride leaves out, when waiting for more | The very same weighings: the stride was 1 |
| Make the two long windows wait for more samples, the more a weighing costs | 93 CPU-seconds against 89 |

The likely cause was found only then, by reading: `Rise::has_news` holds once any window has its awaited samples, and `windows_due` then takes every window that could add something. So a short window that is close to a name has the long ones weighed with it. Leaving the awaited samples out of that test is the next thing to try.

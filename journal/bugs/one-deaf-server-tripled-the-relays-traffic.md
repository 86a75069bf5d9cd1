# One deaf server tripled the relay's datagrams, for good

**Found by** counting a drill's datagrams by kind, while we looked for its CPU time.

**How it showed** A quarter of the drill `wan`, on four cores, sent 27,000 pages of 134 bytes a second from its lone vantages. From the moment that one of five servers went deaf for 4 s, it sent 55,000 to 99,000 of 1,300 bytes, and did not recover. It was 35% available.

**Cause** There were four, each of which made a sender repeat blindly. That takes its whole budget, and fills each new page with old records, also for the sound owners.

1. An owner that was silent for 2 s got blind repeats, although another owner kept up and no repeat could reach it.
2. An owner that had been behind counted as lossy for 10 s, and a lossy one is behind after 700 ms. So one pause of a second in every ten kept the repeats going.
3. A server reads urgent pages at once, and the others at its next step. It reported the overtaken pages as holes, and two holes made it lossy.
4. The drill's generator held acks back while it was behind, so its senders took its own lag for loss at every owner.

**Fix** An owner is lossy only for a minute after an ack with several holes, and never by an ack that says that it is busy. Any other silent owner gets no repeats while another keeps up. An ack leaves out the holes that are under 15 ms old. The generator passes acks on at once.

**What did not work** That alone failed `a_lossy_judge_delays_no_end`. With 92% lost each way, a lone vantage got one ack in 3 s, and took its judge for dead until then. Probing a silent owner with a few repeats would have cost something for as long as a server is down. The owner knows of the loss first, so it now sends copies of an ack that shows heavy loss, within the 40 acks a second that holes always allowed.

**Cost** Those copies. A real loss is reported up to 15 ms later.

**Tests** `an_owner_that_is_deaf_or_down_costs_nothing_while_another_keeps_up`, `pages_that_are_only_overtaken_are_not_repeated`.

# When did a sampled packet pass?

Detection needs slots of 10 ms, but an sFlow sample has no time. The datagram has an uptime, which pmacct advances in whole
seconds, so arrival is all there is.

## What a real exporter does

We expected datagrams of a few samples, evenly spaced. pmacct 1.7.7 with `sfprobe`, on steady traffic, under tcpdump:

| packets/s | sampling | datagrams in a lump | gap between lumps |
|---|---|---|---|
| 300 | 1 | 50 | 1,000 ms |
| 2,000 | 1 | 100, at times 31 | 302 ms, at times 89 |
| 20,000 | 10 | 10 | 30 ms |

Every lump stands for about 600 packets or one second, whatever the sampling rate, and a small `plugin_buffer_size` changed nothing. That fits
libpcap's ring, which hands over a block when it is full or a second old (inferred, not traced).

## Options

1. **Count on arrival.** One slot in 30 has 30 times the traffic, and the rest have none. A flood makes the lumps more
   frequent but no bigger, so seven raised slots in a row never come. Not built.
2. **Smooth with an average.** It delays every source, and stretches a burst into a flood. Not built.
3. **Spread each lump evenly back to the one before,** sample by sample, and hold each slot until a later delivery
   vouches for it. A dense stream is delayed by 1 ms at most. Dividing a lump's `Counters` would be cheaper, but
   distinct sources do not divide.
4. **The same, but place any excess as one burst,** until it has outlasted a tick. Chosen.

Option 3 passed the end-to-end test with pmacct at the first try. But the lumps in which a burst begins and ends also hold
long stretches of calm, and spreading them smears the burst. We recorded pmacct on traffic with about 18 bursts of 45 ms at 9
times the rate, and then a real flood at 5 times, and replayed the recordings (`examples/replay.rs --sflow`):

| packets/s, sampling, gap | bursts that made a witness: option 3 | option 4 | flood seen after: option 3 | option 4 |
|---|---|---|---|---|
| 2,000, 1, 300 ms | **9** | 0 | 66 ms | 132 ms |
| 10,000, 10, 60 ms | 0 | 0 | 79 ms | 95 ms |
| 20,000, 100, 30 ms | 0 | 0 | 100 ms | 100 ms |

With the scorer as it was later changed, the last column reads 212, 95 and 120 ms, and still no burst makes a witness.
The 66 ms was never honest: the smear had credited the flood with time before it began. A first version of option 4 let the burst raise
the "usual" rate, so that its tail passed for usual and was smeared at 1.6 times the rate for 200 ms. A test that tries every
phase found that.

## Other things that looked like calm

- **A gap.** Slots wait for the next delivery, and are unknown if none comes in 1.2 s. The first lump after a silence is not
  counted, since nothing says how far back it reaches. The same two rules cover a paused vantage and its backlog.
- **Loss in a flood,** in the socket, on the way, or in the router. Sequence numbers and the sample's `drops` give it back.
  `drops` counts only as far as `sample_pool` agrees, in case an agent repeats one count on every port. That was tested with
  made-up datagrams only; we had no router that drops.
- **Several line cards.** With one queue, a card that flushes once a second is a spike in a smooth card's stream. Waiting for
  all of them lets the quietest delay every alarm by a second. So each has its own lumps, slots wait only for cards with an eighth of the busiest one's
  traffic, and the others are spread forwards: late, but at the right rate.
- **A card that sends only counters** vouched for an idle link when the busy card died. A dead card now keeps its rank, fading
  over a minute. The test for that failed twice more, over the one slot that ended as the card came back.

## Still open

A burst with a changed mix in the middle of a lump that ends by timer keeps its volume in one slot, but its kind of packets is
spread over the part of the lump where they stood. And a router whose sampling is off, but which still sends counters, reads as an
idle link: telling them apart needs the counter samples decoded.

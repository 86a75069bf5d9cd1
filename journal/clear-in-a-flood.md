# A clear in a flood

## The problem

The independent check played 24 drawn drills on real sFlow, with collectors and servers killed, paused and cut off. In 14 of them a
region read clear more than a second into a flood of 20 Gbit/s, and some floods were never named.

A clear rests on the links' calm. These floods came through 12 of a cell's routers and left the links calm, so only a recorded claim
stood between them and a clear. Nothing tied the one to the other.

## Three causes

| kind | how it showed | fix |
|---|---|---|
| The rule was slow on full segments | Every long finding was an ACK flood. Of 116, 87 were named within 0.2 s, and most others after 1.6 s or never, with or without a fault | [The rule](victims-rule.md) no longer thins them so far |
| The recording grace began anew | Clear for 50 to 500 ms, seconds into a flood, just after the servers came back. A server keeps a clear for 500 ms from when *it* hears of a flood | A sender's calm stops at the start of a flood that no judge has answered. A server that has been in touch for under a lease gives no grace |
| A tracker that cannot tell yet, beside calm links | In no drill: found by reading, and then in virtual time | No calm for 0.6 s after a start or a stall, nor while a cold tracker sees what would be a flood on a quiet host |

Our first guess for the long findings was a cold collector, since each had a collector's fault nearby. But these drills put one near every
onset, and normals are saved every 5 s. Sorting the delays by vector showed the cause at once.

## Options

Only the last was built, so the costs of the others are reasoned, not measured.

| option | why not |
|---|---|
| No grace at all | Every onset would blink unknown for a commit. And a judge that loses the claims would still renew the clear |
| A judge waits after each gap in a sender's pages | Under heavy loss there are always gaps, and no wait is long enough |
| Abstain for the whole cold period | Every first start would read unknown for 16 to 21 s instead of 4, whatever the traffic |
| **Date the calm at the flood's start** | Chosen. The wire already has an age for each report, and the lease runs from it. The lease in hand covers an ordinary onset, so nothing blinks, and no loss can stretch it |

A flood that is confirmed as the tracker becomes warm is dated by a short window, and so released half a second of the calm that had been
withheld. The test caught that. Such a flood now counts as being of any age.

## Three more, each with a test that failed first

| kind | cause | fix |
|---|---|---|
| Any router in maintenance | The judges may not confirm what its sender does, so the sender withheld no calm at all | Notes list the routers that are out, 32 at a time, and the sender applies the judges' test. A count alone would not say whether they carry the flood |
| A flood under eight times the floor, at a cold collector | Cold keys woke only from there, to save CPU | They wake from the floor. [The cold period was made cheaper](collector-speed.md) in other ways. More standing services now make a first start read unknown |
| Not a clear, but a wrong date: a flood just after a collector was cut off from its routers began up to 2 s early | The decoder took the silence for a stall, and laid the next datagrams back into it as a backlog | If datagram numbers show loss that nothing makes up for, a lump gets only its usual time |

## What is left

- Where only the judge's sum confirms a flood, as with lone vantages, no sender knows to withhold its calm. [The judge does](bugs/missed-claims-renewed-clear.md), if it hears no claims at all of more than f routers.
- A flood that is there in a cold tracker's first seconds, and is too small to be named then, still becomes normal. The region reads unknown
  until then, and clear after. With no history it cannot be told from a standing service.

## Measured

With the senders' part alone, on a busy machine, the short findings were gone in all five of their drills that were played again. With a
server or a collector killed at each of 32 onsets, every flood was named (median 72 ms, p99 91 ms), and regions were known 100% of the time.
In virtual time, the nine drills with a long finding now have all of their 180 floods named.

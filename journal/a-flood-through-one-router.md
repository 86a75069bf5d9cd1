# A flood through one router

## The problem

A trial of 0.7.0 sent 40 Gbit/s through one peering router, with f = 1. The tracker found it, and the servers kept it for 30 days. But the wall had only a clipped address on the region's tile, and no message was sent by default. Turning `unconfirmed = true` on was no cure, for four reasons that reading the code gave:

- A sighting had no vectors and no router's own figure.
- The controller read the newest 1,000 floods, so a liar could push an honest router's off that page.
- A liar's floods opened a campaign, whose messages list the five largest. The liar chooses the sizes, so an honest flood was never named. With one flood a minute it also got a beginning and an end for each: 120 messages an hour.
- A server that does not judge the cell learned of a flood only after its 10 s trial and a round of copying, at one peer in 2 s.

## Where the rows come from

| option | for | against |
|---|---|---|
| More fields in each status | No polling, and hubs have it already | Statuses go to every reader at least four times a second. Sixteen floods grow from about 55 to 170 bytes each (counted from the JSON), just when a campaign loads the streams. |
| A second list, from the judges' gauges | Timely | No peaks and no ends, and two lists that can disagree |
| The history, polled | One list, with peaks and ends | 10 s and more behind at other servers |
| **The history, and judges tell all servers of 16 floods a second** | The same, and timely | One more item between servers, of about 60 bytes |

The 16 floods did not fit one datagram as a list, so each is an item of its own.

## Whose flood is it?

The bound is for each router, so a flood must count against one.

- **Against its loudest router** was my first guess. With f = 2 a liar joins an honest flood, is louder, and hides it among its own thousand.
- **Against every entrance** fails the other way. One stray sample makes an honest router an entrance, so a liar uses up everybody's rows.
- **Each router ranks its floods by its own figures,** and takes part only where it is the loudest or has 500 Mbit/s or 250,000 pps. A flood gets its best rank. That is `in_turns`, which servers, hubs and the exchange between servers share.

## Messages

One incident for each router would have been simplest, but it hides that router's next victim, and a real campaign through 200 routers gives 200 incidents. So the existing digest stayed. For unconfirmed floods, a router that no message has named stands out, where for attacks a size does.

| a liar's new flood, each larger, every | messages in an hour |
|---|---|
| 4 s | 10 |
| 70 s | 10 |
| 590 s | 8 |
| 620 s | 10 |

Those are from `a_liar_gets_few_messages_at_any_pace_and_delays_no_other_routers_flood`, in virtual time.

Sending by default raised two new faults. Most attacks are unconfirmed for a moment, and the digest's 2 s of gathering always ended before the next poll, so one sight was enough for a message. A flood must now be 4 s old. And a flood that became an attack was said to have *ended*. It now ends as "is now an attack".

A table with `customers` gets none by default, since one router could otherwise mail any customer.

On loopback, with three servers and twin controllers, the row came 2.3 s after the flood began, and the message 7.5 s after (one run of `crates/page/tests/unconfirmed.test.js`).

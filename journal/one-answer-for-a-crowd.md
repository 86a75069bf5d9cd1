# One answer for a crowd

## The problem

With 10,000 open attacks and as many routes, the operators' page loads two lists of 8.8 and 2.9 MB. Each request made its own, in one queue with no bound. Forty pages that loaded at once waited 3 to 12 s, and gave up after 1.5 s. The server went on working for those that had left, so then nobody got an answer.

## The design

Requests for the same list join a **round** that has not begun. So no answer is older than its request, and a list is still never behind a verdict that was shown before it was asked for. A round is compressed once, and its bytes count once against the API's memory.

- A crowd's rounds begin four times their own length apart, and 250 ms at most. A lone reader never waits.
- Two rounds of one list may overlap, since a hub's round waits for an ocean's round trip.
- Those who were answered together ask again together. So after a crowd's round, the first of them waits up to 50 ms for the others. Without that, the first had a round to itself, and the other 39 waited for a second one.
- 32 rounds are under way at most, as many for controllers, and two reports. A `GET` [ends with its client](bugs/lists-were-made-for-readers-that-had-gone.md).
- A hub gets its zones' lists compressed. It asks for the sizes of 4,000 attacks or more once a second, and no longer ten times.

**Not taken.** A cache with an age would be simpler, but could show a list that is behind a verdict. A short form of the list for the page would help no other reader, and the page's two lists now have 1.7 MB on the wire. Its browser still parses 11.7 MB.

## What it gained

`lab/blackbox/crowd.py` has forty pages load both lists at the same moment, every 2 s, beside their short requests. The server and the hub share two cores. The builds had no LTO, and the machine's load was 100 to 750. Each cell has the slowest list of each run, in seconds.

| | before, three runs | sharing, three runs | and waiting for the others, two runs |
|---|---|---|---|
| At the server, compressed | 8.8, 10.1, 11.6 (not compressed) | 0.79, 1.17, 0.86 | 0.80, 1.05 |
| At the server, plain | 7.5, 12.3, 8.9 | 0.90, 1.04, 1.08 | 0.81, 1.01 |
| At the hub, compressed | 8.2, 10.9, 13.6 (not compressed) | 0.76, 0.91, 0.89 | 1.36, 0.98 |
| At the hub, plain | 12.6, 11.1, 10.7 | 1.03, 1.29, 1.34 | 1.41, 1.17 |
| The server's cores while it is asked, beyond its 0.6 | 1.1 to 1.3 | 0.4 to 0.55 | 0.35 to 0.45 |

Before, the pages got 63 to 180 of 400 lists, and the hub gave some as incomplete, since its zone had not answered in time. The last column's readers had two cores of their own, and the other columns' shared four with the collector. So the two do not show what the wait gained, and only a test's count of rounds does.

**The target of 1 s is met only just at a server, and not reliably at a hub.** The runs do not say whether alarms are delayed. With nobody asking, their median was 89 ms in one run and 12 s in another, since the one collector was at its limit.

## What stands in the way

A list of 10,000 attacks takes some 200 ms of such a core. Most of that is putting each attack together with its size, from a dozen places in memory, and a fifth is its JSON. Keeping each attack's text until it changes would be the next step. A hub must first wait for its zones' rounds, and then parse and write the routes again. Its lists' threads also still rank with those that carry its streams.

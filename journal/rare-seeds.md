# Rare seeds: leases, kept floods and dates

The code is in `crates/node` and `crates/judge`. Of the [million seeds](simulating-attacks.md#a-million-seeds), 45 broke "no false clear" or "no false alarm", or lost a flood.
Any change to the messages shifts a run, so a seed that passes proves little. Each fix has a test, most in
`crates/node/tests/node/time.rs`, that fails without it.

## Fixed

| seeds | cause | fix |
|---|---|---|
| about 12, such as 1118437 | A server that was alone with a fast clock noted by that clock when a flood was told. Once the time came back that lay in the future, and the flood was dropped. I traced none of these to the end: all had a stepped clock, and pass now. | Only the sites' stamp can disqualify a flood. |
| 9, such as 1819106 | A paused machine answered a read from its old time. Its bounds on a silent peer were as stale as its own clock, and the two outvoted the peer that answered. It notices only a pause of over 250 ms, and only beside a peer that it has bounds on. | See below. One seed still fails. |
| 1063762, 1565527, 1836890 | **An attack ended in mid-flood.** A judge knew only its own cells. It took witnesses in another cell for routers that had left the roster, and called the attack calm. Only the right judges' veto hid that. | A judge knows the region's whole roster (`crates/judge/tests/ends.rs`). The price: a change to any cell's roster now starts all of the region's judges afresh. |
| 1590172 | Calm that was stamped a year ahead was taken in while the server was alone. It gave a lease from the quorum's return until the next tick. | A lease checks the stamp itself. |
| 1390461 | A flood was dated after its own evidence, so its record did not cover it. It was recorded again **in every tick**, without end. | No attack begins after its evidence. It was still recorded twice, until an attack that was dated ahead covered its own flood. |
| 1880578, 1359269, 1411037, 3098822 | Floods were lost or misdated beside wrong clocks and missed ends. | [Dating attacks](dating-attacks.md) |
| 2161819 | A restarted member ended a carpet before it had heard of the host that was left. | Ends wait 250 ms after the quorum's return. |
| 1522624 | An exchange from just before a pause counted for a read just after it, since both fell in one millisecond. | Stamps count the reads of their millisecond. |
| 3085952 | A pause of 14 ms, under the round trip, left the bounds on every peer 6 ms too tight. Only drift widened them, by 1 ms a second. | An upper bound is the tightest of the last 0.3 to 0.6 s. |
| 1297656, 1581672 | A member restarted with a fast clock, and the others took that for their own pause. | The other peers get 150 ms to speak for our clock, and nothing is proposed meanwhile. I first ignored restarted peers. A woken machine then kept its stale time, stretched a lease (2159085) and recorded a flood again (2903403). |

### Reads after a pause

| option | result |
|---|---|
| A lower threshold for a pause | Rejected on paper. Delay hides a pause of its own length, and a restarted peer has no bound to pass. |
| Keep only the last exchange with each peer | Rejected on paper. Every late message would shorten the streams' leases. |
| **An answer's late end comes from exchanges that began after the read** | 7 of the 8 seeds that still failed pass. The same 5,000 seeds gave no new failure. |

The read's own round supplies those exchanges, so it costs no message. If the first answer puts the time over 250 ms later, either that peer is fast or this
machine stood still, and the read waits for the next member. Without the wait, one clock that was fast from its start made reads `unknown`.

Seed 9082946 read backwards. A restored member and a paused one had lost 200.6 ms apart, just outside the 0.2 s within which [peers cannot tell](restored-machines.md).
But the check used all 200 ms, on stamps that are cut to milliseconds. It now uses 195. With 190, a commit beside a copy of history at 10 Mbit/s took 120 ms instead of 77.

## The last million

Of seeds 9000000 to 9999999, at `2959909`, six failed. Two earlier sweeps, of 1,000,000 and 879,000, had failed seven each.

| seed | what happened | outcome |
|---|---|---|
| 9082946 | A read went backwards | Fixed, as above |
| 9701324 | An attack gained the vector of an earlier flood on its victim | Open. Probably a restarted server that was replaying joined the old attack's profile to a new sighting |
| 9753947 | A carpet's end was dated 2.3 s late, by another carpet in its /16, after every judge had restarted | Open. Collectors remember one time for each block |
| 9557846 | A short flood in a cell of five with a silent liar was not flagged | Open, and not traced. Seeds like it, about three in a million, were [under the links' floor](whole-links.md) |
| 9238099 | A flood was recorded in two parts, around 2 s in which its vantages were down | Probably the checker's mistake, which allows that only if the earlier part is listed first |
| 9305957 | A late report was told 2 ms before the run ended | The simulator's mistake, and not fixed |

Readers that showed a stale `clear` after a pause (1660646, 1806268) are in [merging two streams](merging-two-streams.md#servers-that-have-fallen-behind).

## The checker's mistakes

In eight seeds the flood was seen only by a server that had been removed. In 1279984 a victim's attack that began 2.3 s later stood for a
flood on whole links. The promise allows 5 s, and so does the checker now.

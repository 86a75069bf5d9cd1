# The end of forwarding, and what its owners cost

The last commit that has the whole old path is `2b6370da`. [The relay](the-relay.md#both-paths-on-the-same-traffic) has both paths' figures on the same traffic, with no loss and with 95%.

## Lines

These are all lines under `src`, without the files that are only tests.

| | `tracker` | `stream`, `relay`, `owner` | `collector` | `judge` | `rule` | all |
|---|---|---|---|---|---|---|
| 0.7.0 | 21,684 | 0 | 6,090 | 3,240 | 1,490 | 32,504 |
| With both paths, `2b6370da` | 22,164 | 4,284 | 5,954 | 3,178 | 1,513 | 37,093 |
| With the relay alone, `264498a0` | 16,935 | 6,102 | 6,352 | 2,803 | 1,513 | 33,705 |

The deletion took 6,244 lines from 74 files of `tracker` and `stream`. **The path is still 1,200 lines longer than 0.7.0's.** The estimate had been 1,800 new lines, and the relay with its owners has 4,800. The count includes the other fixes of 0.8 too.

## The rig's tests

All of `forwarding` (now `split`), `hearing` and `tapes` (now `replays`) were kept. These changed:

| test | change | why |
|---|---|---|
| `a_large_cell_is_not_sent_each_part_of_a_wide_carpet…` | Its count of pages is dropped. Its three scenes stay | It counted excerpts, which no longer exist |
| `nor_while_they_lack_the_rise_of_a_guard` | Clear must last until 0.75 s after the cut, not 1 s. It must have ended by the flood's onset, not 1.3 s later | Calm counts from the newest relayed record |
| `only_the_routers_that_show_a_flood_through_their_fault…` | An end may be shown 0.1 s later | Watermarks are rounded |
| `it_does_not_date_a_flood_that_follows` | An end may be shown 0.1 s sooner | The ordinary tracker dates this end 0.2 s early |
| The scattered campaigns of `carpets::campaigns` | Thin ones must now be named in every layout | Lone vantages had been excused |

Six known bugs no longer showed, and are ordinary tests: three of thin or short carpets, a new judge beside a failover, a restart between a flood's live half and the rest, and one fault among pulses.

**Lost coverage.** Scenes that wipe the collectors made every layout's tracker cold. They now leave a relayed layout's owners warm. `owners.rs` has one scene with a cold owner.

## The generator

- A collector can be given 20 s of calm past in no time, but an owner in a server cannot. So a drill with any relayed cell warms up for 20 s longer. Its liars forge nothing in that time, or the owners would learn the forgery as normal, and the drill would be easier than before.
- At first the senders kept that past in their rings. The owners then replayed it just as they turned warm, which was an eighth of their work.
- The second collector of a pair is a copy of the first, so its own losses are not repaired.

## What an owner costs

The method was `floodwatch evaluate` and the generator's example `play` under `perf`, and small drills on six cores. The machine had a load of 100 to 200 and no counter of instructions, so times are good to about a tenth, and shares of a profile are better.

| cause | how it showed | cure | changes runs |
|---|---|---|---|
| An owner walked all its routers in each turn, to find how far it had heard | 17% of a quarter of the drill of 100,000 vantages, polled each millisecond | It asks each set of senders | No |
| The search for unconfirmed floods walked the whole log again for each of 312 liars | 5% of one cell's evaluation, and the top of the profile on real processes | The counts are shared | No |
| A log that only f routers fill was walked at each weighing, to find that out | With the last row, `Ring::range` had 0.5 of 4.6 cores | A long log counts its routers | No |
| Surpluses lay in a B-tree, and were sought with their grid for each router | 23% and 13% of an overloaded server | A hash table, and one search for the grid | No |
| Each busy area's gauge is filled by one turn's samples, which voided its block's baseline | 60% of that server, which never became clear | The area must have doubled in the window | It could |

That no run changes is argued from the code, and was not replayed. For a calm cell of 1,250 routers with 312,000 samples a second, an evaluation of 55 s took 33.5 s before the areas had gauges, and 45.5 s with them. Hashed surpluses and the generator's empty rings together made that 38.2 s, and the areas' gate 35.5 s. Holding the division and the search for unnamed blocks to the same test then took a sparse cell from 5.7 to 4.9 s, and gained nothing on the dense one.

**That gate was not enough.** It held an area's packets against twice the area's own level. But a level leaves much of the f largest routers' traffic to their surpluses, so calm packets could double it for good. On real processes, one weighing of a calm /32 of IPv6 then took so long that its tracker never vouched for calm: of 8 whole cells on six cores, 2 and 6 were still unknown after two minutes in two drills. Virtual time showed nothing, since weighing takes no time there. An area's *samples* are now held against its share of what the block's own gate asks. Both drills then became clear, and held every promise. A part of a block with no more samples than f routers could have is not divided either, unless unconfirmed floods are sought.

**A wrong guess** was that liars cost most. They did at first, but a calm cell costs as much while its baselines are young:

| cores spent weighing, by a tracker's age | 0–15 s | 15–30 s | 30–45 s |
|---|---|---|---|
| 1,250 routers, 10,000 samples a second | 0.03 | 0.08 to 0.10 | 0.03 to 0.05 |
| 1,250 routers, 200,000 | 0.07 to 0.15 | 0.09 to 0.23 | 0.10 to 0.16 |
| 133 routers, 13,000 | 0.02 | 0.01 | 0.01 |

## What is left

- **A sparse cell is still over the gate of 3 µs a sample.** Weighing alone takes 3 to 5, and 8 to 10 while it is young. Nearly all of that is in weighings that also search for unconfirmed floods. That search has a rest that follows its work, but a weighing of all four windows ignores it, and a young popular block has five of those a second. Heeding the rest there is the next thing to try. It changes when such floods are listed.
- **Split cells do not fit six busy cores.** Two of 1,250 routers, with 400,000 samples a second, became clear in two drills of five. The last, with all of these cures, did not. The full `split-starved.toml` and `split-drowning.toml` have not been played to their end.
- **A large cell has three owners.** The design allows two.
- **Lone liars are dear to play and to hear.** A fifth of the drill with 20 ms between machines took 5.3 busy cores: 1.7 in the generator, which sent 125,000 datagrams a second, and 3.6 in the servers. A forgery always has a recurring destination, so its pages never gather. Hurrying only a new recurrence would halve those pages.
- **An overloaded owner may not recover.** A turn of over 0.5 s makes samples late, and late samples have all windows weighed and searched, which makes the next turn as long. That cycle was read in the code and not confirmed. Only its usual trigger was removed.
